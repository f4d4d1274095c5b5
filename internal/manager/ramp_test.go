package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

const someRamp power.Rate = 60

// draws has n1 report a draw, while it wants all that it can have.
func (d *desk) draws(watts power.Watts, fell bool) {
	g := d.granted()
	d.hear(&wire.Report{
		Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Renew: true, Acked: g.Seq, Holding: g.Headroom, Landed: g.Headroom,
		Draw: watts, Fell: fell, Want: 3100,
	})
	d.wait(2 * lease.RootRenewal)
}

// The enclave was offered 3 kW, of which its last manager had granted 1 kW when it died.
func TestATakeoverTakesOffTheRampOnlyWhatNodesHaveLost(t *testing.T) {
	for left, want := range map[time.Duration]power.Watts{2 * time.Second: 0, 0: 1900} {
		d := newDeskUnder(3000, 3000)
		d.offer.Ramp = someRamp
		d.confirm()
		d.list(2, wire.Member{Floor: 1200})
		claim := wire.Report{Until: d.now.Add(left)}
		if left > 0 {
			claim.Holding, claim.Landed = 1000, 1000
		}
		d.reportThat(claim)
		if d.wait(4 * lease.RootRenewal); d.summary.Fallen != want {
			t.Errorf("with %v left of the lease, %v came off the ramp, and not %v", left, d.summary.Fallen, want)
		}
	}
}

func TestALateReadingOfANodesOwnCutIsNoDip(t *testing.T) {
	d := newServingDesk(0)
	d.offer.Ramp = someRamp
	d.draws(3100, false)
	d.lower(1000)
	cut := d.granted().Headroom
	d.draws(3100, false) // the sensor lags
	if d.draws(2200, true); d.summary.Shed != 0 {
		t.Fatalf("%v came off the ramp", d.summary.Shed)
	}
	if d.draws(1700, true); d.summary.Shed != d.granted().Floor+cut-1700 {
		t.Errorf("after a real dip, %v came off the ramp", d.summary.Shed)
	}
}

// A leader may confirm a summary that gives watts up before it has cut the offer. So may its successor, however long that took to come.
func TestWattsThatWereGivenUpWaitForEachLeaderToShareThemOutAgain(t *testing.T) {
	r := ramp{awaited: true, gaveUp: 1e9}
	sent := r.gaveUp
	for _, step := range []struct {
		leader  uint64
		awaited bool
	}{{1, true}, {2, true}, {2, false}} {
		sent = sent.Add(lease.RootRenewal)
		r.confirm(&wire.Offer{Confirmed: wire.Renewal{Sent: sent}, Allowance: wire.Allowance{Leader: step.leader}})
		if r.awaited != step.awaited {
			t.Fatalf("after %+v, it is %+v", step, r)
		}
	}
}

func TestUnderARampANodeWhoseSensorReadsLowStillClimbs(t *testing.T) {
	d := newServingDesk(0)
	d.offer.Ramp = someRamp
	d.lower(200)
	for range 5 {
		d.draws(1250, false) // under a setting of 1.4 kW
	}
	if trial := d.members["n1"].trial(); trial <= 1400 {
		t.Errorf("it may take only %v from others", trial)
	}
}

// A short wait must leave its want alone, or the root would give its enclave's share to others at each change of a floor.
func TestANodeThatCannotBeRaisedUntilTheRootsAreBackTakesNothingFromOthers(t *testing.T) {
	d := newServingDesk(0)
	d.offer.Ramp = someRamp
	d.lower(200)
	d.draws(1400, false)
	n := d.members["n1"]
	n.enclave.giveUp(d.now, 50)
	for silence, want := range map[time.Duration]power.Watts{0: 295, lease.NodeTerm: 200} {
		if need := n.underRamp(d.now.Add(silence), allocate.Need{Want: 295}); need.Want != want || need.Peak != 295 {
			t.Errorf("with 200 W, and %v after the root's last word, it needs %+v", silence, need)
		}
	}
}

func TestUnderARampANodeThatHasMovedKeepsItsWantUntilAReadingTestsIt(t *testing.T) {
	d := newInheritingDesk(0)
	d.offer.Ramp = someRamp
	d.confirm()
	bmc, _ := datasheet.Named("bmc")
	d.list(2, wire.Member{Floor: 1200, Timing: bmc.Timing})
	wantAfter := func(bound power.Watts) power.Watts {
		d.reportThat(wire.Report{Floor: 1200, Until: d.now.Add(lease.NodeTerm), Sensed: wire.Sensed{Draw: 1200, Bound: bound, Error: 6, AtBound: bound == 1200}})
		d.wait(4 * lease.RootRenewal)
		return d.summary.Totals.Want
	}
	if want := wantAfter(1200); want != 3100 {
		t.Errorf("held at its floor, it wants %v", want)
	}
	if want := wantAfter(2000); want > 1400 {
		t.Errorf("shown to be idle, it wants %v", want)
	}
}

func TestAWokenNodesOldDrawPutsNoHeldWattsBackOnTheRamp(t *testing.T) {
	d := newInheritingDesk(0)
	d.offer.Ramp = someRamp
	d.list(2, wire.Member{Floor: 1200, Hold: datasheet.NeverReclaim, Timing: datasheet.Timing{Settle: time.Second}})
	d.report()
	d.wait(2 * tick)
	d.draws(3100, false)
	d.wait(7 * time.Second)
	d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Renew: true, Awaits: d.granted().Seq + 1000, Holding: 1900, Draw: 3100, Want: 3100})
	if d.wait(4 * tick); d.summary.Fallen != 1900 || d.summary.OffRamp != 1900 {
		t.Errorf("%v has fallen, and %v is off the ramp", d.summary.Fallen, d.summary.OffRamp)
	}
}
