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
	for _, seq := range []uint64{7, 8, 6} {
		for id := range uint32(2 * talliesPerNode * nodes) {
			r.keep("n1", []wire.Tally{{Job: 1, ID: id, Seq: seq}})
		}
	}
	began, sent := now, 0
	for ; len(r.order) > 0; now = now.Add(heartbeat) {
		for _, tally := range r.take(now, nodes) {
			if tally.Seq != 8 || tally.Node != "n1" {
				t.Fatalf("%+v", tally)
			}
			sent++
		}
	}
	if took := now.Sub(began); sent != talliesPerNode*nodes || took != talliesPerNode*time.Second {
		t.Errorf("%d tallies left in %v", sent, took)
	}
}
