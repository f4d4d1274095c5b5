package cli

import (
	"testing"

	"wattlease/internal/operator/api"
)

func TestNodesThatNoSensorVouchesForAreCounted(t *testing.T) {
	for want, usage := range map[string]api.Usage{
		"":                            {Nodes: 64, Answering: 64, Throttled: 64},
		"16 nodes that do not answer": {Nodes: 64, Answering: 48, Throttled: 48},
		"1 node that does not answer, and 63 nodes that are not held back now": {Nodes: 64, Answering: 63},
	} {
		if got := describeUntested(usage.Untested()); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
