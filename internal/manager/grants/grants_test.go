package grants

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	_ "wattlease/internal/testutil/fixedseed"
)

// bench plays the root and the nodes to one tenure. All clocks agree.
type bench struct {
	*Tenure
	now   clock.Time
	offer wire.Offer
}

// newBench begins a tenure of some nodes, for which the root counts inherited watts as held.
func newBench(nodes int, offer, inherited power.Watts) *bench {
	b := &bench{now: 1e9, offer: wire.Offer{Tenure: wire.Tenure{Fence: lease.Fence{Revision: 5}}, Held: inherited}}
	b.Tenure = Begin(b.now, &b.offer, new(lease.Renewals))
	b.confirm(offer)
	var leases []*Lease
	for i := range nodes {
		leases = append(leases, new(b.Admit(wire.Member{Node: fmt.Sprint("n", i), Floor: 1200, Range: datasheet.Range{Min: 1200, Max: 3100}})))
	}
	b.SetRoster(1, leases)
	return b
}

// confirm renews the tenure, and answers with an offer.
func (b *bench) confirm(offer power.Watts) {
	b.offer.Seq, b.offer.Headroom, b.offer.Confirmed = b.offer.Seq+1, offer, b.Renew(b.now).Renewal
	b.Accept(b.now, &b.offer)
}

func (b *bench) report(node int, r wire.Report) {
	r.Run, r.Fence, r.Clock = 7, b.name.Fence, b.now
	b.whole().leases[node].Hear(b.now, &r)
}

// newServingBench has nodes that have claimed nothing, and may be granted their floors.
func newServingBench(nodes int, offer power.Watts) *bench {
	b := newBench(nodes, offer, 0)
	for node := range nodes {
		b.report(node, wire.Report{})
	}
	b.Advance(b.now)
	b.confirm(offer)
	return b
}

// The takeover had fitted before the offer fell, so the node's next grant would have a full term.
func TestALateClaimGetsNoOfferUnderALimitThatIsExceeded(t *testing.T) {
	b := newBench(1, 1000, 1900)
	b.whole().takeover.fitted = true
	b.report(0, wire.Report{Landed: 500, Holding: 1900, Until: b.now.Add(time.Second), Obeying: true})
	if n := b.whole().leases[0]; n.Offer() != 0 || n.Held() != 1900 {
		t.Errorf("it is offered %v and holds %v", n.Offer(), n.Held())
	}
}

func TestNoTargetRaisesANodeUntilTheRosterHasANewCircuit(t *testing.T) {
	b := newServingBench(1, 1000)
	b.offer.Wired = 2
	b.confirm(1000)
	n := b.whole().leases[0]
	if n.Raise(500); n.Offer() != 0 {
		t.Fatalf("it is offered %v", n.Offer())
	}
	b.KeepRoster(2)
	if n.Raise(500); n.Offer() != 500 {
		t.Errorf("with the roster it is offered %v", n.Offer())
	}
}

func TestAReleasedNodeCanBeNeitherRaisedNorGranted(t *testing.T) {
	b := newServingBench(1, 1000)
	n := b.whole().leases[0]
	terms := n.terms
	terms.Leaving = 9
	n.SetTerms(terms)
	if _, ok := n.Deadline(b.now); !ok {
		t.Fatal("it may have no grant before its release")
	}
	n.Release()
	n.Raise(500)
	if _, ok := n.Deadline(b.now); ok || n.Offer() != 0 {
		t.Errorf("a grant is allowed: %v; it is offered %v", ok, n.Offer())
	}
}

// Targets are drawn with no regard to the offer, and grants are lost, late and out of order.
func TestNoTargetsTakeTheNodesPastWhatTheRootIsToldToCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const nodes = 3
		b := newServingBench(nodes, 2000)
		var taken [nodes]wire.Grant
		var sent [nodes][]wire.Grant
		counted := b.whole().Holding()
		for range 200 {
			node, watts := rapid.IntRange(0, nodes-1).Draw(t, "node"), power.Watts(500*rapid.IntRange(-2, 8).Draw(t, "watts"))
			n := b.whole().leases[node]
			switch rapid.SampledFrom([]string{"lower", "raise", "fit", "offer", "grant", "deliver", "wait"}).Draw(t, "step") {
			case "lower":
				n.Lower(watts)
			case "raise":
				n.Raise(watts)
			case "fit":
				b.Fit()
			case "offer":
				counted = max(b.whole().Holding(), watts)
				b.confirm(max(watts, 0))
			case "grant":
				if _, ok := n.Deadline(b.now); ok {
					var g wire.Grant
					n.Grant(b.now, &g)
					sent[node] = append(sent[node], g)
				}
			case "deliver":
				if len(sent[node]) > 0 {
					if g := rapid.SampledFrom(sent[node]).Draw(t, "grant"); g.Seq > taken[node].Seq {
						taken[node] = g
					}
				}
				g := &taken[node]
				b.report(node, wire.Report{Acked: g.Seq, Holding: g.Headroom, Landed: g.Headroom, Until: g.Until})
			case "wait":
				b.now = b.now.Add(400 * time.Millisecond)
			}
			var possible power.Watts
			for node := range nodes {
				possible += mostLive(sent[node], taken[node].Seq, b.now)
			}
			if possible > b.whole().Held() || b.whole().Held() > counted {
				t.Fatalf("the nodes may have %v, the manager holds %v, and the root counts %v", possible, b.whole().Held(), counted)
			}
		}
	})
}

// mostLive returns the highest of the grants that a node has or would still take.
func mostLive(grants []wire.Grant, taken uint64, now clock.Time) (most power.Watts) {
	for _, g := range grants {
		if g.Seq >= taken && g.Until > now {
			most = max(most, g.Headroom)
		}
	}
	return most
}

func TestUnderAHoldALeaseThatHasRunOutStaysHeldUntilItIsReplaced(t *testing.T) {
	b := newServingBench(1, 1000)
	n, g := b.whole().leases[0], wire.Grant{}
	n.terms.Hold = datasheet.NeverReclaim
	n.Raise(500)
	n.Grant(b.now, &g)
	n.Lower(0)
	n.Grant(b.now, &g)
	if b.report(0, wire.Report{Acked: g.Seq, Unreplaced: 500}); n.Held() != 500 {
		t.Fatalf("it holds %v", n.Held())
	}
	if b.report(0, wire.Report{Acked: g.Seq}); n.Held() != 0 {
		t.Errorf("after a write it holds %v", n.Held())
	}
}

func TestAChangeToKeepIsAcknowledgedOnlyByAnAgentThatKeeps(t *testing.T) {
	b := newServingBench(1, 1000)
	n, g := b.whole().leases[0], wire.Grant{}
	n.terms.Keep, n.terms.FloorPending, n.terms.FloorVersion = true, true, 3
	n.Grant(b.now, &g)
	for _, keeps := range []bool{false, true} {
		if b.report(0, wire.Report{Acked: g.Seq, FloorVersion: 3, Keeps: keeps}); n.OwesFloor() == keeps {
			t.Errorf("the agent keeps: %v, and the change is owed: %v", keeps, n.OwesFloor())
		}
	}
}

func TestAHoldEndsOnlyOnceTheRebootedMachineHasSettled(t *testing.T) {
	b := newServingBench(1, 1000)
	n, granted := b.whole().leases[0], b.now
	n.terms.Hold, n.terms.Successor, n.terms.Timing.Settle = datasheet.NeverReclaim, 9, time.Second
	b.now = b.now.Add(time.Minute)
	n.HearSuccessor(b.now, &wire.Report{Hardware: 9, Fence: n.fence})
	if b.confirm(1000); n.endedBy() >= granted {
		t.Fatal("the hold has ended at once")
	}
	b.now = b.now.Add(2 * time.Second)
	if b.confirm(1000); n.endedBy() < granted {
		t.Error("the hold has not ended")
	}
}

// Until then the predecessor may not be deposed, and may grant the node more.
func TestAClaimEndsAHoldsReserveOnlyOnceTheRootHasConfirmedIt(t *testing.T) {
	b := newBench(1, 1000, 1900)
	n := b.whole().leases[0]
	n.terms.Hold = datasheet.NeverReclaim
	if b.report(0, wire.Report{}); !n.overstays() {
		t.Fatal("the claim alone has ended it")
	}
	if b.confirm(1000); n.overstays() {
		t.Error("the confirmation has not")
	}
}

// Node 0 keeps 1,000 W until its cut lands, so 200 W of the new offer are all that node 1 may be raised to.
func TestBesideAHoldACutOfferRaisesNoDeviceWhileTheLimitIsPassed(t *testing.T) {
	for name, c := range map[string]struct {
		landed, want power.Watts
		left, age    time.Duration // of its lease in its last report, and of that report
	}{
		"it has fallen":                  {landed: 0, left: -time.Second, want: 0},
		"it has fallen since its report": {landed: 1000, left: time.Second, age: time.Second, want: 0},
		"it missed a raise":              {landed: 100, left: time.Second, want: 100},
		"it has all that it was granted": {landed: 1000, left: time.Second, want: 600},
	} {
		t.Run(name, func(t *testing.T) {
			b := newServingBench(2, 2000)
			b.offer.Holds, b.whole().leases[0].terms.Hold = true, datasheet.NeverReclaim
			var g wire.Grant
			for _, n := range b.whole().leases {
				n.Raise(1000)
				n.Grant(b.now, &g)
			}
			b.now = b.now.Add(time.Second)
			b.report(1, wire.Report{Landed: c.landed, Holding: c.landed, Until: b.now.Add(c.left)})
			b.now = b.now.Add(c.age)
			b.confirm(1200)
			b.Fit()
			if b.whole().leases[1].Grant(b.now, &g); g.Headroom != c.want {
				t.Errorf("it is granted %v, want %v", g.Headroom, c.want)
			}
		})
	}
}

// The holds are in another enclave, and this one is well within its offer. Both nodes are at their floors, but one still has its offer.
func TestNoDeviceRisesWhileALoweringIsOverdue(t *testing.T) {
	b := newServingBench(2, 2000)
	fallen, idle := b.whole().leases[0], b.whole().leases[1]
	fallen.Raise(500)
	b.offer.Excess, b.now = 100, b.now.Add(2*time.Second)
	b.report(0, wire.Report{})
	b.confirm(2000)
	var g wire.Grant
	fallen.Grant(b.now, &g)
	if idle.Raise(500); g.Headroom != 0 || idle.Offer() != 0 {
		t.Fatalf("one is granted %v, and the other is offered %v", g.Headroom, idle.Offer())
	}
	b.offer.Excess = 0
	b.confirm(2000)
	if idle.Raise(500); idle.Offer() != 500 {
		t.Errorf("once the lowering is met, it is offered %v", idle.Offer())
	}
}

func TestAKeptSettingComesOutOfTheReserveUnlessItIsReservedAsAFloor(t *testing.T) {
	for reserved, left := range map[power.Watts]power.Watts{1200: 1000, 2200: 2000, 0: 2000} {
		b := newBench(2, 2000, 2000)
		n := b.whole().leases[0]
		n.terms.Hold, n.terms.FloorPending, n.terms.Reserved = datasheet.KeepSetting, true, reserved
		if b.report(0, wire.Report{Floor: 1200, Landed: 1000, Holding: 1000, Keeps: true}); b.whole().Reserve() != left {
			t.Errorf("with %v reserved as its floor, the reserve has %v left", reserved, b.whole().Reserve())
		}
	}
}
