package meterd

import (
	"testing"
	"time"

	"wattlease/internal/operator/api"
)

func TestSlowWritesLengthenOneFeedsOverload(t *testing.T) {
	for lowering, want := range map[int64]time.Duration{6000: 6 * time.Second, 18_000: 18 * time.Second} {
		if settings, draw := FitsOneFeed(api.Draw{LoweringMS: lowering, SettleMS: 1000}); settings != want || draw != want+time.Second {
			t.Errorf("a lowering of %d ms gives %v and %v", lowering, settings, draw)
		}
	}
}
