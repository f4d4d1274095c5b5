package sim

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/root/billing"
	"wattlease/internal/verify/generate"
)

func TestUnderDrawnFaultsABillIsRightOrShowsItsGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			day, err := generate.Scenario(generate.Options{
				Seed: seed, Nodes: 128, Duration: 60 * time.Second, Workload: generate.Mixed, Operators: 3, Moves: 2, Faults: 10, Case: generate.NoCase,
			})
			if err != nil {
				t.Fatal(err)
			}
			judged := 0
			energyErrors(t, day, func(r billing.Record, off float64) {
				judged++
				unmeasured := float64(r.Sums.Gap) / float64(r.Sums.Had)
				if off > 0.01+3*unmeasured { // a node draws under three times as much at one time as at another
					t.Errorf("job %s is off by %.2f%%, with %+v", r.ID, 100*off, r.Sums)
				}
			})
			if judged == 0 {
				t.Error("no job was judged")
			}
		})
	}
}
