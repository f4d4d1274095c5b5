package agent

import (
	"testing"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestOnlyNewGrantsForThisRunAndFenceAreWritten(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 2, 800)
	b.grant(7, 5, 1, 900)
	b.grant(6, 5, 3, 900)
	b.call(4)
	b.grant(7, 4, 3, 900)
	if len(b.writes) != 2 || b.writes[1].Cap != 2000 {
		t.Fatalf("writes: %v", b.writes[1:])
	}
}

// It would put back a floor that may no longer be reserved.
func TestAGrantThatHasRunOutIsNotWritten(t *testing.T) {
	b := newBench()
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 1, Floor: 2000, Until: b.now})
	if b.Step(); len(b.writes) != 1 {
		t.Fatalf("writes: %v", b.writes[1:])
	}
}

// The renewal may be overtaken by the grant's acknowledgement, and so get no answer.
func TestAGrantThatCrossesARenewalDoesNotPutOffTheNext(t *testing.T) {
	b := newBench()
	b.grant(7, 5, 1, 800)
	anchor := b.now
	for b.unanswered == 0 {
		b.tick()
	}
	b.Receive(somewhere, &wire.Grant{Node: "n1", Run: 7, Fence: lease.Fence{Revision: 5}, Seq: 2, Floor: 1200, Headroom: 700, Anchor: anchor, Until: anchor.Add(lease.NodeTerm)})
	if b.wait(2 * period); b.unanswered == 0 {
		t.Error("it has not asked again")
	}
}
