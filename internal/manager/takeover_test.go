package manager

import (
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// The node is at 500 W of an offer of 1 kW, but a predecessor's raise to 1.9 kW may yet land.
func TestASuccessorRenewsOnceItsCutHasLandedAndNoSooner(t *testing.T) {
	session := wire.Session{Manager: 1, Run: 1}
	d := &desk{now: 1e9, tenure: wire.Tenure{Session: session, Enclave: "e", Fence: lease.Fence{Revision: 2}}}
	d.Manager = New(Config{Session: session}, d)
	d.step()
	d.hear(&wire.Welcome{Session: session})
	claimed := d.now.Add(2 * time.Second)
	renewed := func(obeying bool) bool {
		for range 3 {
			d.offers++
			d.hear(&wire.Offer{Tenure: d.tenure, Seq: d.offers, Headroom: 1000, Held: 1900, Level: 4, Confirmed: d.renewal})
			d.list(2, wire.Member{Floor: 1200})
			d.hear(&wire.Report{
				Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Holding: 1900, Landed: 500, Until: claimed,
				Belief: wire.Belief{Want: 3100}, Obeying: obeying, Renew: true,
			})
			d.step()
		}
		return d.grants[len(d.grants)-1].Until > claimed
	}
	if renewed(false) {
		t.Error("renewed while the raise may land")
	}
	if !renewed(true) {
		t.Error("not renewed while the old setting settles")
	}
}
