package state

import "wattlease/internal/base/power"

// This file alone says what machines may draw. One machine, a circuit, a hall and the whole all have a budget, and
// whatever asks if a limit holds, or has room for more, compares it with a field of that budget's Draw.

// Draw is the most that the machines under one limit may draw. Each sum counts a device that is overdrawn or
// in quarantine at its highest setting, and any other at its word. Machines that are only watched are judged apart.
type Draw struct {
	Now        power.Watts // with the leases that may still be live
	AfterCuts  power.Watts // with every sound node at its present floor; no lower limit can be enforced
	OnceRaised power.Watts // likewise, once the floors that wait have risen
}

// mayDraw counts the range of a device in quarantine once: inside the enclave's lease as far as its manager keeps it, and otherwise beside.
func (b budget) mayDraw() Draw {
	distrusted := b.aside + b.untested
	return Draw{
		Now:        b.committed() + b.unheld + distrusted - min(b.untested-b.unkept, b.held),
		AfterCuts:  b.reserved + b.unheld + distrusted,
		OnceRaised: b.needed + distrusted,
	}
}

// mayDraw is the budget's, by the rules of the log's format. Before format 6, only AfterCuts counted a quarantine.
func (s *State) mayDraw(b budget) Draw {
	b.unkept = s.unkept(b)
	draw := b.mayDraw()
	if s.IsSite && b.distrusts() { // a hall's devices count from the base that was asked for
		draw.AfterCuts = draw.OnceRaised
	}
	if s.Format() < Format6 {
		former := b.withoutQuarantine().mayDraw()
		draw.Now, draw.OnceRaised = former.Now, former.OnceRaised
	}
	return draw
}

// withoutQuarantine leaves out the ranges that leases are to cover.
func (b budget) withoutQuarantine() budget {
	b.untested, b.unkept, b.unheld = 0, 0, 0
	return b
}

// distrusts reports whether some device counts at more than its word.
func (f floorSums) distrusts() bool { return f.aside+f.untested > 0 }

// crowdedOut reports whether distrusted devices or joining halls leave no room for the floors that are reserved.
func (s *State) crowdedOut(b budget) bool {
	now := s.mayDraw(b).Now
	return now > b.limit && now > b.reserved+b.held
}

// floorsFit reports whether cuts alone can make room for all floors. None makes a distrusted device draw less.
func (s *State) floorsFit(b budget) bool { return s.mayDraw(b).OnceRaised <= b.limit }

// DistrustFits reports whether a limit on the whole machine has room for the distrusted devices, if there are any.
func (s *State) DistrustFits(limit power.Watts) bool {
	return !s.floors.distrusts() || s.mayDraw(budget{floorSums: s.floors}).AfterCuts <= limit
}
