package manager

import (
	"testing"
	"time"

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
