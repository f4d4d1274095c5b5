package root

import (
	"maps"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

const (
	// favourLasts is how long a heartbeat's word counts. It outlasts a few that are lost.
	favourLasts = 200 * time.Millisecond
	// neglect is how long an agent's news may stay out of the log. It has announced it twice by then.
	neglect = 400 * time.Millisecond
	// announcementCounts is how long a root says that it hears agents.
	announcementCounts = time.Second
)

// favour is what managers and agents have shown of the way to this root, whether or not it leads.
// The replicas compare theirs, and a leader hands over to a follower that is reached far better.
type favour struct {
	managers map[wire.Session]clock.Time // that have found no root clearly quicker, and when each last said so
	counted  clock.Time

	announced clock.Time // when any agent was last heard
	// One agent whose announcement the log lacks, and when it was first and last heard.
	newcomer    state.Announcement
	first, last clock.Time
}

func (f *favour) hearHello(now clock.Time, h *wire.Hello) {
	if f.managers == nil {
		f.managers = map[wire.Session]clock.Time{}
	}
	if h.Favoured {
		f.managers[h.Session] = now
	} else {
		delete(f.managers, h.Session)
	}
}

func (f *favour) hearAnnouncement(now clock.Time, s *state.State, a state.Announcement) {
	f.announced = now
	if a == f.newcomer {
		f.last = now
	} else if f.newcomer.Node == "" && s.Created() && s.IsNews(&a) {
		f.newcomer, f.first, f.last = a, now, now
	}
}

func (f *favour) standing(now clock.Time, s *state.State) consensus.Standing {
	if now.Sub(f.counted) >= review {
		f.counted = now
		maps.DeleteFunc(f.managers, func(_ wire.Session, at clock.Time) bool { return now.Sub(at) > favourLasts })
		if f.newcomer.Node != "" && (now.Sub(f.last) > lately || !s.IsNews(&f.newcomer)) {
			f.newcomer, f.first, f.last = state.Announcement{}, 0, 0
		}
	}
	return consensus.Standing{
		Managers:     uint32(len(f.managers)),
		HearsAgents:  f.announced != 0 && now.Sub(f.announced) < announcementCounts,
		AgentIgnored: f.last.Sub(f.first) >= neglect && now.Sub(f.last) < announcementCounts*3/4, // so a leader that heard it too still says so
	}
}
