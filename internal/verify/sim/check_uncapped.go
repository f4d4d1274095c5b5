package sim

import (
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// checkUncapped demands that what the roots count for a machine falls only with a cut that it has made, or an operator's word that it is
// down. Once they have heard that nothing caps it, then whenever it has power, they count all that it can draw or call no limit over it
// enforced. What they have heard is remembered here, and not read from their state, which may be just what has lost it.
func (c *checker) checkUncapped(command state.Command) {
	s := c.state
	lost := command.Genesis != nil || command.Request != nil && command.Request.Spare
	for i := range c.nodes {
		n := &c.nodes[i]
		if lost || n.mode != datasheet.Watch || n.uncappedAs != n.name {
			n.uncappedAs = ""
		}
		if own := s.Node(n.name); n.mode == datasheet.Watch && own != nil && own.Hardware != nil && *own.Hardware == n.Describe() {
			n.uncappedAs = n.name
		}
		if n.uncappedAs == "" || n.unpowered || !s.HasFloor(n.name) || countedUnder(s, n.name) >= n.sheet.Max {
			continue
		}
		enforced := s.CeilingEnforcement().Standing == state.InForce
		for circuit := range s.CircuitOf(n.name).Outward() {
			enforced = enforced || s.CircuitEnforcement(circuit).Standing == state.InForce
		}
		if enforced {
			c.fail("cap_change", "a limit over %s is called enforced, though it was last heard to be uncapped, and counts at %d W", n, countedUnder(s, n.name))
		}
	}
}

// countedUnder returns what is counted for the machines under a name, without any lease.
func countedUnder(s *state.State, name string) (sum power.Watts) {
	if n := s.Node(name); n != nil {
		sum = max(n.Reserved, n.TargetFloor(), n.Dormant) + n.SetAside()
	}
	for _, stray := range s.StraysOf(name) {
		sum += max(stray.Floor, stray.UnlimitedDraw())
	}
	return sum
}
