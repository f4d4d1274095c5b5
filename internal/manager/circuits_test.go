package manager

import (
	"net/netip"
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// In these tests the enclave's own offer has room for all that its node has, and its part's has not.

var inPart = wire.Member{Floor: 1200, Parts: wire.Parts{1}}

func TestARenewalDoesNotOvertakeAPartsLowering(t *testing.T) {
	d := newInheritingDesk(0, wire.PartOffer{Part: 1, Headroom: 1900})
	d.list(2, inPart)
	d.report()
	d.wait(2 * sweep)
	if d.granted().Headroom != 1900 {
		t.Fatalf("the node has %v before the lowering", d.granted().Headroom)
	}
	before := len(d.grants)
	d.offer.Parts[0].Headroom = 500
	d.confirm()
	d.report()
	d.step()
	if len(d.grants) == before || d.grants[before].Headroom > 500 {
		t.Errorf("under an offer of 500 W, the grants are %+v", d.grants[before:])
	}
}

func TestASuccessorExtendsNoDeadlineWhileAPartIsOverItsOffer(t *testing.T) {
	d := newInheritingDesk(1900, wire.PartOffer{Part: 1, Headroom: 500, Held: 1900})
	d.list(2, inPart)
	claimed := d.now.Add(time.Second)
	d.reportThat(wire.Report{Holding: 1900, Landed: 1900, Until: claimed})
	d.wait(2 * sweep)
	if d.granted().Until > claimed {
		t.Errorf("its cut has not landed, and it is granted %+v", d.granted())
	}
	d.reportThat(wire.Report{Acked: d.granted().Seq, Holding: 500, Landed: 500, Until: claimed, Obeying: true})
	d.wait(2 * sweep)
	d.reportThat(wire.Report{Acked: d.granted().Seq, Holding: 500, Landed: 500, Until: claimed, Obeying: true})
	d.wait(2 * sweep)
	if d.granted().Until <= claimed {
		t.Errorf("its cut has landed, and it is granted only %+v", d.granted())
	}
}

func TestASummaryLeavesOutPartsThatHaveNotChanged(t *testing.T) {
	changing, steady := wire.PartOffer{Part: 1, Headroom: 1900, Shared: true}, wire.PartOffer{Part: 2, Headroom: 1900, Shared: true}
	d := newInheritingDesk(0, changing, steady)
	d.list(2, inPart)
	d.report()
	d.wait(2 * sweep)
	for len(d.summary.Uses) < 3 || d.summary.Renewal.Sent != d.now {
		d.wait(tick)
	}
	d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Want: 1500})
	d.step()
	if uses := d.summary.Uses; len(uses) != 2 || uses[1].Part != changing.Part {
		t.Fatalf("after a new want in one part: %+v", uses)
	}
	mostParts := 0
	for range lease.RootRenewal / tick {
		d.step()
		mostParts = max(mostParts, len(d.summary.Uses)-1)
	}
	if mostParts != 2 {
		t.Error("the next renewal does not repeat all parts")
	}
}

// partsCounter counts the parts that a manager tells the root of, and its renewals.
type partsCounter struct {
	*desk
	parts    int
	renewals map[uint64]bool
}

func (c *partsCounter) Send(to netip.AddrPort, m wire.Message) {
	if s, ok := m.(*wire.Summary); ok {
		c.parts, c.renewals[s.Renewal.Number] = c.parts+len(s.Uses), true
	}
	c.desk.Send(to, m)
}

// A leader that gets every part in every renewal falls behind with reading, and then confirms none in time.
func TestHundredsOfSharedPartsDoNotGoWithEveryRenewal(t *testing.T) {
	const parts = 800
	var offers []wire.PartOffer
	for id := range uint32(parts) {
		offers = append(offers, wire.PartOffer{Part: id + 1, Headroom: 1900, Shared: true})
	}
	d := newInheritingDesk(0, offers...)
	d.list(2, inPart)
	d.wait(2 * sweep)
	c := &partsCounter{desk: d, renewals: map[uint64]bool{}}
	d.out = c
	if d.wait(time.Second); len(c.renewals) < 10 || c.parts < 2*parts || c.parts > 4*parts {
		t.Fatalf("in a second, %d renewals told of %d parts", len(c.renewals), c.parts)
	}
	for c.parts = 0; c.parts < parts; {
		d.wait(tick)
	}
	c.parts = 0
	d.hear(&wire.Welcome{Session: d.tenure.Session, Leader: lease.Fence{Revision: 9}})
	if d.step(); c.parts < parts {
		t.Errorf("a new leader is told of %d parts", c.parts)
	}
}

func TestNoNodeRisesWhileItsCircuitIsOverItsLimit(t *testing.T) {
	d := newInheritingDesk(0, wire.PartOffer{Part: 1, Headroom: 1900, OverLimit: true})
	d.list(2, inPart)
	d.report()
	if d.wait(2 * sweep); d.granted().Headroom != 0 {
		t.Fatalf("it is granted %v", d.granted().Headroom)
	}
	d.offer.Parts[0].OverLimit = false
	if d.wait(2 * sweep); d.granted().Headroom != 1900 {
		t.Errorf("once the circuit fits, it is granted %v", d.granted().Headroom)
	}
}

// The offer tells of a new circuit that is over its limit, and brings more watts for the enclave. The roster that puts n1 in it comes later.
func TestNothingIsGrantedOrRaisedUntilTheRosterHasANewCircuitsNodes(t *testing.T) {
	d := newDeskUnder(500, 0)
	d.list(2, wire.Member{Floor: 1200})
	d.report()
	d.wait(2 * sweep)
	before := len(d.grants)
	d.offer.Headroom, d.offer.Wired = 5000, 3
	d.offer.Parts, d.offer.Total = []wire.PartOffer{{Part: 1, Headroom: 1900, Held: 500, OverLimit: true}}, 1
	d.confirm()
	d.report()
	if d.wait(2 * sweep); len(d.grants) != before {
		t.Fatalf("without the roster, it is granted %+v", d.granted())
	}
	d.list(3, inPart)
	d.report()
	if d.wait(2 * sweep); len(d.grants) == before || d.granted().Headroom != 500 {
		t.Errorf("with the roster, the grants are %+v", d.grants[before:])
	}
}
