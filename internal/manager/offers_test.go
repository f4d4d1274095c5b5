package manager

import (
	"slices"
	"testing"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

func TestAPatchCountsOnlyOnAnOfferAsNewAsItsBase(t *testing.T) {
	offer := func(seq, base uint64, parts ...wire.PartOffer) *wire.Offer {
		return &wire.Offer{Seq: seq, Base: base, Total: uint32(len(parts)), Parts: parts}
	}
	paged := pagedOffers{}
	if o := paged.complete(offer(4, 3)); o != nil {
		t.Fatalf("a patch on nothing gave %+v", o)
	}
	paged.complete(offer(5, 0, wire.PartOffer{Part: 2, Headroom: 200}, wire.PartOffer{Part: 1, Headroom: 100}))
	if o := paged.complete(offer(7, 6)); o != nil {
		t.Fatalf("a patch on an offer that never came gave %+v", o)
	}
	o := paged.complete(offer(8, 5, wire.PartOffer{Part: 2, Headroom: 50}))
	if o == nil || o.Seq != 8 || !slices.Equal(o.Parts, []wire.PartOffer{{Part: 1, Headroom: 100}, {Part: 2, Headroom: 50}}) {
		t.Fatalf("a patch gave %+v", o)
	}
}

// The books would ignore the late offer itself, but not the next patch, which would bring its parts back.
func TestAPatchDoesNotBuildOnAnOfferThatALoweringOvertook(t *testing.T) {
	earlier, later := lease.Fence{Revision: 1}, lease.Fence{Revision: 5}
	for name, stale := range map[string]wire.Offer{"the same leader's": {Leader: later, Seq: 6}, "an earlier one's": {Leader: earlier, Seq: 8}} {
		paged := pagedOffers{}
		paged.complete(&wire.Offer{Leader: later, Seq: 7, Total: 1, Parts: []wire.PartOffer{{Part: 1, Headroom: 500}}})
		stale.Total, stale.Parts = 1, []wire.PartOffer{{Part: 1, Headroom: 1900}}
		paged.complete(&stale)
		if o := paged.complete(&wire.Offer{Leader: later, Seq: 9, Base: 7}); o == nil || o.Parts[0].Headroom != 500 {
			t.Errorf("after %s offer, a patch gave %+v", name, o)
		}
	}
}
