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
