package drawlog

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestACircuitsOtherLoadsCountAgainstItsLimit(t *testing.T) {
	for load, over := range map[wire.Sum]int64{{}: 0, {Measured: 7000}: 0, {Measured: 9000}: 1000, {Unmeasured: 9000}: 1000} {
		s := sample{Second{Sums: map[string]wire.Sum{"rack": {Measured: 20_000}}}, Terms{CircuitLoads: map[string]wire.Sum{"rack": load}}}
		if got := s.tally(&Limit{Circuit: "rack", Watts: 28_000, Until: 1000}); got.Over != over || got.Span.Peak != 20_000+load.Measured+load.Unmeasured {
			t.Errorf("with %+v the tally is %+v", load, got)
		}
	}
}
