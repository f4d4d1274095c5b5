package state

import (
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// A limit is applied so far ahead that all earlier leases run out before it starts. So a later limit is enforced as soon as it is saved.
// But a node with a hold may outlast its lease, and a distrusted device may ignore it. If such nodes can break the limit, its
// change waits until it has been applied and met.

// mayBeBroken reports whether what no cut can take from under a limit, and all that its nodes with holds can have, come to more than it allows.
func (s *State) mayBeBroken(l *NamedLimit) bool {
	circuit, b := s.Circuit(l.Circuit), s.capBudget()
	if circuit != nil {
		b = circuit.budget()
	}
	loads := s.RoomUnder(circuit, Worst).Loads
	if s.Format() < Format7 {
		if loads = 0; circuit == nil {
			loads = s.Schedule.Loaded
		}
	}
	var held power.Watts
	if s.Format() >= Format6 {
		held = s.mayDraw(b).OnceRaised - b.needed
	}
	for _, e := range s.Enclaves {
		if e.Hall != nil && e.LongestHold() != 0 {
			held += e.Overstays()[wire.Whole].Held
		}
		for _, n := range e.Members {
			if n.Hold() != 0 && (circuit == nil || slices.Contains(slices.Collect(n.Circuit.Outward()), circuit)) {
				held += n.Widest()
			}
		}
	}
	return held > 0 && s.Needed(circuit)+held+loads > l.Watts
}

// startComingWaits gives the ordinary wait to each such change whose limit is now applied in full.
func (s *State) startComingWaits() {
	sc := &s.Schedule
	for i := range s.Pending {
		p := &s.Pending[i]
		if l, found := sc.Limit(p.Limit); p.Coming && found && l.Lowest(sc.Window) <= l.Watts {
			p.Coming, p.Applied, p.Cap, p.Risen = false, sc.Now.From, l.Watts, 0
			if p.Circuit != "" {
				p.Limits = []AwaitedLimit{{Circuit: p.Circuit, Limit: l.Watts}}
			}
		}
	}
}

// undoesComing reports whether a changed limit no longer asks for what the saved one does at its next start.
func (sc *Schedule) undoesComing(changed *NamedLimit) bool {
	old, _ := sc.Limit(changed.Name)
	first, _ := old.Next(sc.Now.Until)
	next, found := changed.Next(first.From)
	return changed.Watts > old.Watts || !found || next.From > first.From
}
