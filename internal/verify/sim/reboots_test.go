package sim

import (
	"strings"
	"testing"
)

func TestSeedsThatRebootRoots(t *testing.T) {
	t.Parallel()
	var trace strings.Builder
	for seed := uint64(FirstRebootSeed); seed < FirstRebootSeed+20; seed++ {
		if failure := Run(seed, Trace{To: &trace}); failure != nil {
			t.Errorf("go run ./cmd/simulate replay %d: %v", seed, failure)
		}
	}
	if !strings.Contains(trace.String(), " reboots\n") {
		t.Error("no reboot was drawn")
	}
}
