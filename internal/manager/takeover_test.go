package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// newSuccessor inherits 1.9 kW under an offer of 1 kW. Its exchange has the node report a few
// times that it may hold all of that, and returns the newest grant.
func newSuccessor() (exchange func(wire.Report) wire.Grant) {
	session := wire.Session{Manager: 1, Run: 1}
	d := &desk{now: 1e9, tenure: wire.Tenure{Session: session, Enclave: "e", Fence: lease.Fence{Revision: 2}}}
	d.Manager = New(Config{Session: session}, d)
	d.step()
	d.hear(&wire.Welcome{Session: session})
	return func(r wire.Report) wire.Grant {
		for range 3 {
			d.offers++
			d.hear(&wire.Offer{Tenure: d.tenure, Seq: d.offers, Headroom: 1000, Held: 1900, Level: 4, Confirmed: d.renewal})
			d.list(2, wire.Member{Floor: 1200})
			r.Node, r.Run, r.Fence, r.Clock, r.Holding, r.Belief.Want, r.Renew = "n1", 1, d.tenure.Fence, d.now, 1900, 3100, true
			d.hear(&r)
			d.step()
		}
		return d.grants[len(d.grants)-1]
	}
}

const claimed, later = clock.Time(2 * time.Second), clock.Time(3 * time.Second)

func TestASuccessorRenewsOnceItsCutHasLandedAndNoSooner(t *testing.T) {
	exchange := newSuccessor()
	if exchange(wire.Report{Landed: 500, Until: claimed}).Until > claimed {
		t.Error("renewed while a predecessor's raise may land")
	}
	if exchange(wire.Report{Landed: 500, Until: claimed, Obeying: true}).Until <= claimed {
		t.Error("not renewed while the old setting settles")
	}
}

func TestAPredecessorsLateWriteLendsItsDeadlineOnlyToLowerGrants(t *testing.T) {
	for landed, want := range map[power.Watts]clock.Time{100: claimed, 800: later} {
		exchange := newSuccessor()
		exchange(wire.Report{Landed: 500, Until: claimed})
		if g := exchange(wire.Report{Landed: landed, Until: later}); g.Headroom != 500 || g.Until != want {
			t.Errorf("after %v landed: %+v", landed, g)
		}
	}
}
