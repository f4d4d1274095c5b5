package sim

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
)

func TestAHallsForecastOutlastsAStallOfAnotherHall(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	for _, r := range s.west.roots {
		defer r.pause()()
	}
	s.wait(800 * time.Millisecond)
	const span = highest - lowest
	needs := slices.Repeat([]allocate.Need{{Priority: power.High, Span: span, Want: span, Most: span}}, 4)
	rivals := s.east.leader().root.View(s.east.leader().now()).Loan.Rivals
	if loan, want := rivals.Loan(needs, hallBase-4*lowest, power.Max), siteCap-2*hallBase; max(loan-want, want-loan) > 150 {
		t.Errorf("a high job would be lent %v, not %v", loan, want)
	}
}
