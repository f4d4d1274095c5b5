package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

var slowDevice = datasheet.Timing{Write: datasheet.MaxWrite}

// newCutOffDesk leaves a slow node with a grant of 1.9 kW, makes a change, and lets 2.3 s of silence pass.
// It returns that grant, and the report with which the node comes back.
func newCutOffDesk(change func(*desk)) (*desk, wire.Grant, wire.Report) {
	d := newInheritingDesk(0)
	d.list(2, wire.Member{Floor: 1200, FloorVersion: 1, Timing: slowDevice})
	d.report()
	d.wait(2 * tick)
	g := d.granted()
	change(d)
	d.wait(2300 * time.Millisecond)
	return d, g, wire.Report{Acked: g.Seq, FloorVersion: 1, Holding: 1900, Landed: 1900, Floor: 1200, Until: g.Until, Obeying: true}
}

func (d *desk) exchange(r wire.Report) wire.Grant {
	d.reportThat(r)
	d.wait(2 * tick)
	return d.granted()
}

func lowerOffer(d *desk) { d.lower(1000) }

func raiseFloor(d *desk) {
	d.list(3, wire.Member{Floor: 1500, FloorVersion: 2, FloorPending: true, Timing: slowDevice})
}

// However often the node asks, and whatever the root has confirmed since it lowered the offer.
func TestAReprieveEndsWhenItsGrantCouldHave(t *testing.T) {
	d, old, r := newCutOffDesk(lowerOffer)
	for range 3 {
		if g := d.exchange(r); g.Headroom != 1900 || g.Until != old.Anchor.Add(lease.RootTerm) {
			t.Fatalf("after %+v came %+v", old, g)
		}
		d.wait(lease.RootRenewal)
	}
	r.Until = d.granted().Until
	if g := d.exchange(r); g.Headroom > 1000 {
		t.Errorf("the cut did not follow: %+v", g)
	}
}

func TestAReprievesWattsAreHeldUntilItHasRunOut(t *testing.T) {
	d, _, r := newCutOffDesk(lowerOffer)
	for end := d.exchange(r).Until; d.now < end; d.wait(tick) {
		if held := d.Stats().Held; held < 1900 {
			t.Fatalf("%v is held, %v before the end", held, end.Sub(d.now))
		}
	}
}

// The report has taken over a second to come, and the lease has been reclaimed meanwhile.
func TestWattsThatHaveBeenFreedGetNoReprieve(t *testing.T) {
	d, _, r := newCutOffDesk(lowerOffer)
	r.Clock = d.now
	d.wait(1200 * time.Millisecond)
	if g := d.exchange(r); g.Headroom > 1000 {
		t.Errorf("granted %+v", g)
	}
}

// The grant with the new floor has overtaken the reprieve, which may yet arrive.
func TestANewFloorCountsOnlyIfItCameAfterTheLastReprieve(t *testing.T) {
	d, _, r := newCutOffDesk(raiseFloor)
	overtaking := d.granted()
	if g := d.exchange(r); g.Floor != 1200 {
		t.Fatalf("no reprieve: %+v", g)
	}
	d.exchange(wire.Report{Acked: overtaking.Seq, FloorVersion: 2, Floor: 1500})
	if d.progress.Floor != 0 {
		t.Fatal("the root was told that the old floor is gone")
	}
	if d.exchange(wire.Report{Acked: d.granted().Seq, FloorVersion: 2, Floor: 1500}); d.progress.Floor != 2 {
		t.Error("the root was never told")
	}
}

func TestAFloorThatIsNoLongerReservedGetsNoReprieve(t *testing.T) {
	d, _, r := newCutOffDesk(func(d *desk) { d.list(3, wire.Member{Floor: 1500, FloorVersion: 2, Timing: slowDevice}) })
	if g := d.exchange(r); g.Floor != 1500 {
		t.Errorf("granted %+v", g)
	}
}

// It would only undo a cut that may be landing.
func TestAReprieveThatLeavesNoTimeForAWriteIsNotSent(t *testing.T) {
	d, old, r := newCutOffDesk(lowerOffer)
	d.exchange(r) // so that its watts stay held
	r.Until = old.Anchor.Add(lease.RootTerm - 50*time.Millisecond)
	d.wait(r.Until.Sub(d.now) - 800*time.Millisecond)
	if g := d.exchange(r); g.Headroom > 1000 {
		t.Errorf("granted %+v", g)
	}
}
