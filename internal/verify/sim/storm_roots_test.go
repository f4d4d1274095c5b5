package sim

import (
	"strings"
	"testing"
)

func TestSeedsThatChangeTheRoots(t *testing.T) {
	t.Parallel()
	var trace strings.Builder
	for seed := range uint64(10) {
		if failure := Run(FirstResizingSeed+seed, Trace{To: &trace}); failure != nil {
			t.Errorf("seed %d: %+v", FirstResizingSeed+seed, failure)
		}
	}
	if changes := strings.Count(trace.String(), "makes root"); changes < 20 {
		t.Errorf("only %d changes were drawn", changes)
	}
}

func TestSeedsOfTheRootsThatWereMended(t *testing.T) {
	t.Parallel()
	for seed, bug := range map[uint64]string{
		150020009703: "two clocks of five were outvoted when a third root was removed",
		20000914:     "a lossy leader's call to campaign was lost, and it was elected again",
		20007032:     "the same, among three",
		450020009899: "a machine with a hold was replaced during a move, and first taken for a second one",
	} {
		if failure := Run(seed, Trace{}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d (%s): %v", seed, bug, failure)
		}
	}
}
