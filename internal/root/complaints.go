package root

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// A site's leader that misses a hall hands over to a follower that hears the hall complain. uplink.go has the hall's side.

// copyPatience is for how long the complaints of a hall's copy count, while some hall is outside. The leader misses that one all
// the time, and a rehearsal complains under any leader, so the two together would never let a leader stay.
const copyPatience = 10 * time.Second

// complaints is what one of a site's roots has heard of halls that get no answer.
type complaints struct {
	last clock.Time            // 0 for never
	from map[string]complainer // by hall, the last that was not its leader on record
}

type complainer struct {
	wire.Session
	since clock.Time
}

// hearComplaint notes, on any of a site's roots, that a hall gets no answer from the leader.
func (r *Root) hearComplaint(now clock.Time, m *wire.HallSummary) {
	e, sender := r.state.Enclave(m.Hall), m.Summary.Session
	if !m.Unanswered || m.Unheard || !r.state.Knows(e, m.Serial, sender.Manager) {
		return
	}
	joins := e.Hall.Outside() && m.Terms.Joining != 0 && r.state.TakesReport(&state.HallReport{HallID: m.HallID, Leader: sender, Terms: m.Terms})
	if joins || sender == e.Manager || sender.Manager == e.Manager.Manager && r.heedsCopy(now, m.Hall, sender) {
		r.complaints.last = now
	}
}

// heedsCopy is for a complaint from a hall's successor, its restore or a rehearsal.
func (r *Root) heedsCopy(now clock.Time, hall string, sender wire.Session) bool {
	c := &r.complaints
	if c.from == nil {
		c.from = map[string]complainer{}
	}
	if c.from[hall].Run < sender.Run {
		c.from[hall] = complainer{sender, now}
	}
	return now.Sub(c.from[hall].since) < copyPatience || !slices.ContainsFunc(r.state.Enclaves, func(e *state.Enclave) bool { return e.Hall.Outside() })
}

// siteStanding counts a hall that is outside as missed, since a cluster may be trying to join.
func (r *Root) siteStanding(now clock.Time) consensus.Standing {
	missed := func(e *enclave) bool { return !e.heardLately(now) || e.tenure.unanswered }
	l, last := r.leader, r.complaints.last
	return consensus.Standing{
		Newcomer: last != 0 && now.Sub(last) < offers.Silence,
		Deaf:     l != nil && now.Sub(l.elected) > complainAfter && slices.ContainsFunc(l.enclaves, missed),
	}
}
