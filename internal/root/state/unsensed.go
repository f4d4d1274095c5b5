package state

import "wattlease/internal/base/power"

// Unsensed yields what each machine that no sensor speaks for can draw above its floor, with its innermost circuit.
// It costs a step for each node, unless nothing is set aside.
func (s *State) Unsensed(yield func(*Circuit, power.Watts) bool) {
	if s.floors.aside == 0 {
		return
	}
	for _, n := range s.ordered {
		if n.counted.aside > 0 && (n.Hardware == nil || n.MayBeReal()) && !yield(n.Circuit, n.counted.aside) {
			return
		}
	}
	for name, strays := range s.strays {
		for _, stray := range strays {
			if aside := stray.sums().aside; aside > 0 && !yield(s.CircuitOf(name), aside) {
				return
			}
		}
	}
}
