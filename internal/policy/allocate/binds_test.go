package allocate

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/water"
)

// The root cuts an enclave's share to what its racks can take, so the enclave's level stops where a full rack's does.
func TestAFullRackBindsThoughTheLevelAroundItIsNoHigher(t *testing.T) {
	for budget := power.Watts(18_000); budget < 24_000; budget += 311 {
		var whole, rack Pool
		whole.Reset(nil)
		rack.Reset(&whole)
		var seats []Seat
		for place := range 32 {
			seats = append(seats, rack.Add(place, 32, 0))
		}
		whole.SetSteps(32)
		for _, seat := range seats {
			seat.Set(Need{Span: 1900, Want: 1900, Peak: 1900, Most: 1900})
		}
		rack.SetBudget(budget)
		whole.SetBudget(budget - 50)
		whole.Pour(0, func(int) {})
		full := water.TierNormal + water.Level(budget)/(32*1900)
		if got := rack.Binds(); got < full-0.01 || got > full+0.01 {
			t.Fatalf("under %v the rack binds at %v, want about %v", budget, got, full)
		}
		rack.SetBudget(32 * 1900)
		whole.Pour(0, func(int) {})
		if got := rack.Binds(); got != water.Top {
			t.Fatalf("a rack with room for all binds at %v", got)
		}
	}
}
