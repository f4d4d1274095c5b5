package presence

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Only the leader can record an agent that has come up at a new address, or an unknown machine's floor. So a leader
// that hears no agent hands over to a follower that hears such a newcomer. One agent's word is not enough, since its
// own link may be lossy: the leader first probes other agents, and stays if any answers.
//
// All times are on the hearing's listening clock, so a root's own pause counts for nothing.
const (
	// neglect is how long a newcomer may stay out of the log before a follower says so. It says so until newcomerLasts after hearing it.
	neglect, newcomerLasts = 300 * time.Millisecond, 750 * time.Millisecond
	// deafAfter is longer than that, so a leader that heard the same announcement never counts as deaf.
	deafAfter = time.Second
	// A deaf leader has also had no answer to deafRounds of probes, each to deafSample nodes.
	deafRounds, deafSample = 4, 8
)

// newcomers is what shows whether the leader hears agents.
type newcomers struct {
	waiting     state.Announcement // one that the log lacks; its Node is empty if there is none
	first, last clock.Time         // when it was heard

	anyHeard   clock.Time // when any agent last was
	unanswered int        // rounds of probes since then
	nextRound  clock.Time
	probes     int // counts them, so that each goes to another node
}

func (c *newcomers) hear(now clock.Time, s *state.State, a state.Announcement) {
	c.anyHeard, c.unanswered = now, 0
	switch {
	case a == c.waiting:
		c.last = now
	case c.waiting.Node == "" && s.Created() && s.IsNews(&a):
		c.waiting, c.first, c.last = a, now, now
	}
}

// neglected reports whether this root hears a newcomer that the leader should have recorded by now.
func (c *newcomers) neglected(now clock.Time, s *state.State) bool {
	if c.waiting.Node != "" && (now.Sub(c.last) > HeardFor || !s.IsNews(&c.waiting)) {
		c.waiting = state.Announcement{}
	}
	return c.waiting.Node != "" && now.Sub(c.first) >= neglect && now.Sub(c.last) < newcomerLasts
}

func (c *newcomers) deaf(now clock.Time) bool {
	return c.unanswered >= deafRounds && now.Sub(c.anyHeard) >= deafAfter
}

// Standing reports whether this root hears a newcomer that waits for the leader in vain, and whether it has tried and hears no agent.
func (h *Listener) Standing() (newcomer, deaf bool) {
	return h.newcomers.neglected(h.Time, h.state), h.newcomers.deaf(h.Time)
}

// callNewcomer is for a new leader, which would otherwise wait for the newcomer's next announcement.
func (h *Listener) callNewcomer() {
	if a := &h.newcomers.waiting; a.Node != "" {
		h.out.Send(a.Addr, &wire.Probe{Node: a.Node, Serial: a.Serial})
	}
}

// TestHearing probes a few agents while a follower hears a newcomer, and this leader has not lately heard anyone.
func (h *Listener) TestHearing(followerHears func() bool) {
	c, now := &h.newcomers, h.Time
	if now < c.nextRound || now.Sub(c.anyHeard) < deafAfter/2 || !followerHears() {
		return
	}
	c.unanswered, c.nextRound = c.unanswered+1, now.Add(ProbeGap)
	for i := 0; i < deafSample && len(h.state.Enclaves) > 0; i++ {
		c.probes++
		members := h.state.Enclaves[c.probes%len(h.state.Enclaves)].Members
		if len(members) == 0 {
			continue
		}
		if n := members[c.probes/len(h.state.Enclaves)%len(members)]; n.Addr.IsValid() && h.state.MayCall(n.FoundIn) {
			h.out.Send(n.Addr, &wire.Probe{Node: n.Name, Serial: h.state.KeySerial(n.Name)})
		}
	}
}
