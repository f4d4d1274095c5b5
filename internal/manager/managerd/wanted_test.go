package managerd

import (
	"testing"

	"wattlease/internal/manager"
)

func TestNodesThatMustSettleNeedHalfTheLoops(t *testing.T) {
	for _, c := range []struct{ nodes, settling, want int }{{2500, 0, 1}, {2501, 0, 2}, {9600, 0, 4}, {5000, 5000, 1}, {9600, 9600, 2}, {4000, 2000, 2}} {
		s := status{Stats: manager.Stats{Nodes: c.nodes, Settling: c.settling}}
		if got := s.loopsWanted(); got != c.want {
			t.Errorf("%+v: %d loops", c, got)
		}
	}
}
