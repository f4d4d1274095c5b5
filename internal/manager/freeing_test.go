package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// These tests each try to have watts, a floor or a node given up too soon.

// longestSettling is how long the slowest device may take to settle, on a clock that is 5% fast.
const longestSettling = datasheet.MaxSettle * 105 / 100

func TestALapseFreesNothingUntilItHasSettled(t *testing.T) {
	d := newServingDesk(datasheet.MaxSettle)
	if d.wait(lease.Stretch(lease.NodeTerm) + longestSettling); d.Stats().Held != 1900 {
		t.Fatalf("held %v", d.Stats().Held)
	}
	if d.wait(time.Second); d.Stats().Held != 0 {
		t.Fatalf("held %v once it has settled", d.Stats().Held)
	}
}

// The node may be silent because a successor is renewing it.
func TestALapseFreesNothingUntilTheRootHasConfirmedTheManager(t *testing.T) {
	d := newServingDesk(0)
	d.now = d.now.Add(time.Minute)
	if d.step(); d.Stats().Held != 1900 {
		t.Fatalf("held %v", d.Stats().Held)
	}
	if d.confirm(); d.Stats().Held != 0 {
		t.Fatalf("held %v after the confirmation", d.Stats().Held)
	}
}

// The policy leaves out a node whose acknowledgement is overdue, but its renewals go on.
func TestALoweringReachesANodeThatAcknowledgesNothing(t *testing.T) {
	d := newServingDesk(0)
	d.lower(1500)
	d.wait(2 * overdue)
	d.lower(500)
	if d.report(); d.granted().Headroom > 500 {
		t.Fatalf("granted %+v", d.granted())
	}
}

func TestTheRootIsToldOfAnOfferThatIsNotUsed(t *testing.T) {
	d := newServingDesk(0)
	if d.wait(2 * lease.RootRenewal); d.summary.Uses[0].Holding != 5000 {
		t.Fatalf("holding %v, though it may grant 5 kW at any moment", d.summary.Uses[0].Holding)
	}
}

func TestTheReserveLastsUntilAPredecessorsLeasesHaveSettled(t *testing.T) {
	for name, rostered := range map[string]bool{"its node is slow": true, "its nodes are not known": false} {
		d := newInheritingDesk(1900)
		if rostered {
			d.list(2, wire.Member{Floor: 1200, Timing: datasheet.Timing{Settle: datasheet.MaxSettle}})
		}
		if d.wait(lease.Stretch(lease.RootTerm) + longestSettling); d.Stats().Held != 1900 {
			t.Errorf("%s: held %v", name, d.Stats().Held)
		}
		if d.wait(time.Second); d.Stats().Held != 0 {
			t.Errorf("%s: held %v once they have settled", name, d.Stats().Held)
		}
	}
}

func TestANodeIsReleasedOnlyWhenItHoldsNothing(t *testing.T) {
	d := newServingDesk(0)
	d.list(3, wire.Member{Floor: 1200, Leaving: 3})
	if d.wait(lease.RootRenewal); d.progress.Released != 0 {
		t.Fatal("released before it acknowledged its cut")
	}
	d.reportThat(wire.Report{Acked: d.granted().Seq})
	if d.wait(lease.RootRenewal); d.progress.Released != 3 || !d.progress.Answering {
		t.Fatal("not released")
	}
}

// Its next enclave may change its floor, which a late grant from this one would undo.
func TestAReleasedNodeGetsNoGrant(t *testing.T) {
	d := newServingDesk(0)
	d.list(3, wire.Member{Floor: 1200, Leaving: 3})
	d.wait(lease.RootRenewal)
	d.reportThat(wire.Report{Acked: d.granted().Seq})
	d.wait(lease.RootRenewal)
	before := len(d.grants)
	d.reportThat(wire.Report{Acked: d.granted().Seq})
	if d.wait(lease.RootRenewal); d.progress.Released != 3 || len(d.grants) != before {
		t.Errorf("after %+v, it is granted %+v", d.progress, d.grants[before:])
	}
}

func TestASuccessorReleasesASilentNodeOnlyWhenItsLeaseHasRunOut(t *testing.T) {
	d := newInheritingDesk(1900)
	d.list(2, wire.Member{Floor: 1200, Leaving: 2})
	if d.wait(lease.RootTerm); d.progress.Released != 0 {
		t.Fatal("released while a predecessor's grant may be live")
	}
	if d.wait(time.Second); d.progress.Released != 2 {
		t.Fatal("not released")
	}
}

func TestAFloorIsReportedOnlyOnceItsNodeHasAcknowledgedIt(t *testing.T) {
	d := newServingDesk(0)
	d.list(3, wire.Member{Floor: 1300, FloorVersion: 3, FloorPending: true})
	if d.wait(lease.RootRenewal); d.granted().FloorVersion != 3 || d.progress.Floor != 0 {
		t.Fatalf("granted %+v, and reported %+v", d.granted(), d.progress)
	}
	d.reportThat(wire.Report{Acked: d.granted().Seq, FloorVersion: 3})
	if d.wait(lease.RootRenewal); d.progress.Floor != 3 {
		t.Fatal("not reported")
	}
}

func TestANodeThatHasGivenWattsBackGetsNoGrantToSaySo(t *testing.T) {
	d := newServingDesk(0)
	d.report()
	d.wait(2 * resendGap)
	before := len(d.grants)
	d.offer.Headroom, d.offer.Level = 300, water.TierPeak
	d.confirm()
	d.hear(&wire.Report{
		Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Want: 1500,
		Acked: d.granted().Seq, Holding: 300, Landed: 300, Obeying: true,
	})
	if d.wait(2 * tick); len(d.grants) != before || d.Stats().Held != 300 {
		t.Errorf("it holds %v, and was sent %+v", d.Stats().Held, d.grants[before:])
	}
}
