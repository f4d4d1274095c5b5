package overview

import (
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/draws"
)

// Nodes' readings differ in age. When watts move, one node's reading from before its cut and another's from after its raise
// count them twice. A recorded second has each joule once, but is older. So it stands in only for readings that cannot all be of one moment.

// Reconcile takes the enclaves' draws from the last recorded second, if the readings add up to more than the leases allow.
func (s *Summary) Reconcile(last draws.Second) {
	s.lastSecond = last
	draw, whole := power.Watts(s.Usage().DrawW), last.Sums[""]
	if !s.countsTwice(draw, s.Floors+s.Held+s.Excess, whole) {
		return
	}
	cuts, sum := make([]power.Watts, len(s.enclaves)), power.Watts(0)
	for i, e := range s.enclaves {
		cuts[i] = e.Totals.Draw - withSecond(e.Totals, last.ByEnclave[e.Name].Sum).Draw
		sum += cuts[i]
	}
	// An enclave that has gained nodes since that second would lose their draw, so the machine's own sum bounds the cuts.
	most := draw - whole.Measured - whole.Unmeasured
	for i, cut := range cuts {
		s.enclaves[i].Totals.Draw -= cut * most / max(sum, most)
	}
}

// countsTwice reports whether a sum of readings is above the second's, and above the leases by more than sensors can err.
// Leases do not bound what watched nodes draw.
func (s *Summary) countsTwice(draw, allowed power.Watts, second wire.Sum) bool {
	return s.enforcement.Watched() == 0 && draw > second.Measured+second.Unmeasured && float64(draw) > float64(allowed)*(1+s.doubt())
}

// doubt returns the fraction by which the poorest sensor may read too high, in any hall too.
func (s *Summary) doubt() float64 {
	doubt := s.capacity.doubt
	for _, e := range s.enclaves {
		if e.hall != nil {
			doubt = max(doubt, e.hall.Census.SensorDoubt())
		}
	}
	return doubt
}

// withSecond replaces the readings by what was drawn in a second, less the part of the nodes that are silent now.
// It keeps those of devices that are known to be overdrawn, which may have begun since.
func withSecond(t wire.Totals, second wire.Sum) wire.Totals {
	if draw := second.Measured + second.Unmeasured - t.Unmeasured; second.Measured > 0 && draw > 0 && t.Draw > 0 && t.Excess == 0 {
		t.Draw = draw
	}
	return t
}
