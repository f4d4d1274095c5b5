package root

import (
	"net/netip"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

const (
	// lately is longer than a running agent that gets no grants leaves between announcements.
	lately = 5 * time.Second

	// An entry takes at most maxAnnouncements, so that applying it never holds up renewals.
	// Such entries are announcementGap apart, as each has rosters sent again.
	maxAnnouncements = 4096
	announcementGap  = 10 * time.Millisecond

	// maxQueued is enough for every node of the largest cluster to start at once.
	maxQueued = 2 * state.MaxNodes
)

// announcements are what the leader has heard from agents.
type announcements struct {
	queue   []state.Announcement // news that no entry has yet, oldest first
	queued  map[source]bool
	drained clock.Time

	// Who was heard, in two generations so that old names are dropped in one step.
	current, previous map[speaker]sighting
	rotated           clock.Time
}

// source is one agent's socket.
type source struct {
	node string
	addr netip.AddrPort
}

// speaker is a node's own machine, or any of the strays under its name.
type speaker struct {
	node  string
	stray bool
}

type sighting struct {
	at clock.Time
	id uint64
}

func (l *leader) receiveAnnounce(now clock.Time, from netip.AddrPort, m *wire.Announce) {
	a := state.Announcement{Node: m.Node, Addr: from, Hardware: m.Hardware, Floor: m.Floor}
	stray := l.state.Speaker(&a) == state.StrayMachine
	l.heard.note(now, speaker{a.Node, stray}, a.Hardware.ID)
	n := l.state.Node(a.Node)
	switch {
	case l.state.IsNews(&a):
		l.heard.enqueue(a)
		l.news = true
	case !stray && m.Orphaned && n.Leaving == 0:
		l.byName[n.Enclave].tenure.orphans.add(now, n.Name)
	}
	if stray && n != nil {
		l.twins.watch(n.Name)
	}
}

func (as *announcements) note(now clock.Time, who speaker, id uint64) {
	if as.current == nil || now.Sub(as.rotated) > lately {
		as.previous, as.current, as.rotated = as.current, map[speaker]sighting{}, now
	}
	as.current[who] = sighting{now, id}
}

// recently returns the ID of the machine that was last heard, if that was lately.
func (as *announcements) recently(now clock.Time, who speaker) (id uint64, heard bool) {
	last, heard := as.current[who]
	if !heard {
		last, heard = as.previous[who]
	}
	return last.id, heard && now.Sub(last.at) < lately
}

// enqueue may drop an announcement, since its agent sends it again.
func (as *announcements) enqueue(a state.Announcement) {
	from := source{a.Node, a.Addr}
	if as.queued[from] || len(as.queue) >= maxQueued {
		return
	}
	if as.queued == nil {
		as.queued = map[source]bool{}
	}
	as.queued[from], as.queue = true, append(as.queue, a)
}

// due returns when the next entry should take announcements.
func (as *announcements) due() clock.Time {
	if len(as.queue) == 0 {
		return clock.Never
	}
	return as.drained.Add(announcementGap)
}

// drain returns those for the next entry.
func (as *announcements) drain(now clock.Time) []state.Announcements {
	if now < as.due() {
		return nil
	}
	taken := as.queue[:min(len(as.queue), maxAnnouncements)]
	for _, a := range taken {
		delete(as.queued, source{a.Node, a.Addr})
	}
	as.queue, as.drained = as.queue[len(taken):], now
	if len(as.queue) == 0 {
		as.queue, as.queued = nil, nil // which frees what a whole machine's start took
	}
	return state.Group(taken)
}
