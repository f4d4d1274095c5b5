package sim

import "testing"

// In this seed a node's messages take 4.6 s each way from just before it is cut, and it holds all the headroom.
func TestLateReportsDoNotProlongAReprieve(t *testing.T) {
	t.Parallel()
	if failure := Run(47720, Trace{}); failure != nil {
		t.Errorf("go run ./cmd/simulate replay 47720: %v", failure)
	}
}
