package offers

import (
	"wattlease/internal/base/calendar"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/root/state"
)

// longestDetached is for how many seconds Detach looks ahead for limits. After that, no renewal is confirmed under a schedule.
const longestDetached = 10

// Detach lets the books go on from a copy of what they need, while another goroutine changes the state. Until reattach is
// called they can only renew and cut: by InOffice, HearRenewal, Confirm, CutAroundStuck, Due and Send. wall is the time by the roots' clocks.
func (b *Books) Detach(wall calendar.Period) (reattach func()) {
	lease.Assert(b.followsCircuits(), "the books are detached under the committed circuits")
	b.coveredUntil = b.state.CoveredUntil(wall, longestDetached)
	attached, enclaves, lines := b.state, []*state.Enclave{}, []*state.Line{}
	b.state = nil
	for _, e := range b.enclaves {
		enclaves, e.saved = append(enclaves, e.saved), e.copyOfSaved()
		for _, n := range e.lines {
			lines, n.saved = append(lines, n.saved), new(*n.saved)
		}
	}
	return func() {
		b.state = attached
		for i, e := range b.enclaves {
			e.saved = enclaves[i]
			for _, n := range e.lines {
				n.saved, lines = lines[0], lines[1:]
			}
		}
	}
}

// copyOfSaved returns what detached books read of the saved enclave, and shares no memory with it. It has no members,
// so their longest hold is worked out first.
func (e *Enclave) copyOfSaved() *state.Enclave {
	e.Hold()
	own := &state.Enclave{Roster: e.saved.Roster, Wired: e.saved.Wired, LongestSettle: e.saved.LongestSettle}
	if e.saved.Hall != nil {
		own.Hall = &state.Hall{Terms: e.saved.Hall.Terms}
	}
	return own
}

func (b *Books) detached() bool { return b.state == nil }

// covers reports whether a lease that is renewed at that time would break no coming limit.
func (b *Books) covers(wall calendar.Period) bool {
	if b.detached() {
		return wall.Until <= b.coveredUntil
	}
	return !b.state.Schedule.Active() || b.state.Covers(wall)
}
