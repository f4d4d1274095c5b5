package state

import (
	"cmp"

	"wattlease/internal/base/power"
)

// Idle nodes have spare watts until a ramp is set, and could draw all of them at once. So a ramp is enforced only
// once the leader says that they have been taken back. Like a cap, it then waits for the sensors to agree.

func (s *State) setRamp(rate power.Rate, band power.Watts) {
	if rate == 0 || rate > s.Schedule.Ramp || band > s.Schedule.Band || s.pendingIsFull() {
		s.markReplaced(isRamp)
	}
	if rate == 0 {
		s.forgetRampCounts()
	}
	if s.Schedule.Ramp, s.Schedule.Band = rate, band; rate != 0 {
		s.Pending = append(s.Pending, Pending{Revision: s.Revision, Kind: SetRamp})
	}
}

func checkBand(r *Request) *Refusal {
	switch {
	case r.Band < 0 || r.Band > power.Max:
		return refuse(Invalid, "a band must be from 0 W to %v, not %v", power.Max, r.Band)
	case r.Band != 0 && r.Ramp == 0:
		return refuse(Invalid, "a band needs a rate, at which the draw may rise beyond it")
	}
	return nil
}

func isRamp(p Pending) bool { return p.Kind == SetRamp }

// AwaitedRamps returns the revisions of the oldest and the newest ramp that the ledger has yet to fit, or zeros.
func (s *State) AwaitedRamps() (oldest, newest uint64) {
	for _, p := range s.Pending {
		if isRamp(p) && !p.Ramped {
			oldest, newest = cmp.Or(oldest, p.Revision), p.Revision
		}
	}
	return oldest, newest
}

// fitRamps takes the leader's word that the ledger fits a ramp. The earlier ones that still wait are no slower, so it fits those too.
func (s *State) fitRamps(revision uint64) {
	if revision == 0 {
		return
	}
	for i, p := range s.Pending {
		if isRamp(p) && p.Revision <= revision {
			s.Pending[i].Ramped = true
		}
	}
}

// awaitsRamp reports whether p set a ramp that does not yet bound the draw. machine is the cap's budget.
// A device in quarantine may jump to its highest setting at any moment.
func (s *State) awaitsRamp(p Pending, machine budget) bool {
	return isRamp(p) && (!p.Ramped || !machine.obeyed() || machine.distrusts() && s.Format() >= Format7)
}
