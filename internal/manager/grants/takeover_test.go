package grants

import (
	"testing"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// Most tests of the kernel are in package manager, and drive it through a whole manager.

// A whole manager drops such offers before they get here, but the kernel must not depend on that.
func TestTheBooksIgnoreAnOfferThatALoweringOvertook(t *testing.T) {
	lowering := &wire.Offer{Leader: lease.Fence{Revision: 5}, Seq: 7, Headroom: 500}
	for _, stale := range []wire.Offer{{Leader: lowering.Leader, Seq: 6, Headroom: 1900}, {Leader: lease.Fence{Revision: 1}, Seq: 100, Headroom: 1900}} {
		b := Open(1e9, lowering, new(Renewals))
		if b.Accept(lowering); b.Accept(&stale) || b.whole().Offer() != 500 {
			t.Errorf("%+v put the headroom back to %v", stale, b.whole().Offer())
		}
	}
}

// The takeover had fitted before the offer fell, so the node's next grant would have a full term.
func TestALateClaimGetsNoOfferUnderALimitThatIsExceeded(t *testing.T) {
	offer := &wire.Offer{Seq: 1, Headroom: 1000, Held: 1900}
	b := Open(1e9, offer, new(Renewals))
	b.Accept(offer)
	n := b.Admit(wire.Member{Floor: 1200, Range: datasheet.Range{Min: 1200, Max: 3100}})
	b.List(1e9, 2, []*Lease{&n})
	b.whole().takeover.fitted = true
	n.Hear(1e9, &wire.Report{Run: 1, Clock: 1e9, Landed: 500, Holding: 1900, Until: 2e9, Obeying: true})
	if n.Offer() != 0 || n.Held() != 1900 {
		t.Errorf("it is offered %v and holds %v", n.Offer(), n.Held())
	}
}
