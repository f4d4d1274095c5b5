package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

func TestTalliesLeaveAtABoundedPaceAndOnlyTheNewestOfEach(t *testing.T) {
	const nodes = 4000
	var r relay
	now := clock.Time(1)
	r.take(now, nodes)
	for millis := range uint64(3) {
		for id := range uint32(2 * talliesPerNode * nodes) {
			r.keep(now, []wire.Tally{{Job: 1, ID: id, Millis: 7 - millis%2 + millis/2}}) // 7, 6 and 8
		}
	}
	began, sent := now, 0
	for ; len(r.order) > 0; now = now.Add(heartbeat) {
		for _, tally := range r.take(now, nodes) {
			if waited := now.Sub(began).Milliseconds(); tally.Millis != 8 || int64(tally.Age) != waited {
				t.Fatalf("after %d ms: %+v", waited, tally)
			}
			sent++
		}
	}
	if took := now.Sub(began); sent != talliesPerNode*nodes || took != talliesPerNode*time.Second {
		t.Errorf("%d tallies left in %v", sent, took)
	}
}
