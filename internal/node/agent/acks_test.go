package agent

import (
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestNoAcknowledgementIsSentThatFreesNothing(t *testing.T) {
	b := benchOf(settling)
	b.grant(7, 5, 1, 1500)
	b.wait(1100 * time.Millisecond)
	b.call(5)
	b.Receive(somewhere, &wire.Grant{
		Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 2, Floor: 1200, Headroom: 1500, Anchor: b.now, Until: b.now.Add(lease.NodeTerm),
	})
	before := len(b.reports)
	b.grant(7, 5, 3, 800)
	if len(b.reports) > before {
		t.Fatalf("before the cut has settled: %+v", b.last())
	}
}

func TestACutOfAnUnreportedRaiseIsAcknowledgedThoughAnotherHasCome(t *testing.T) {
	timing := settling
	timing.Settle = period * 3 / 2
	b := benchOf(timing)
	b.grant(7, 5, 1, 100)
	b.wait(3 * period)
	b.call(5)
	b.grant(7, 5, 2, 1500)
	b.grant(7, 5, 3, 900)
	b.tick()
	b.grant(7, 5, 4, 800)
	if b.tick(); b.last().Acked != 3 || b.last().Holding != 900 {
		t.Fatalf("once the first cut has settled: %+v", b.last())
	}
}
