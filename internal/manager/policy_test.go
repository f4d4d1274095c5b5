package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

// starve leaves the policy no time in any turn.
func (d *desk) starve() {
	var spent time.Duration
	d.backlog.stopwatch = func() time.Duration { spent += turnLength; return spent }
}

func TestLeasesAreRenewedAndLoweredWhileThePolicyGetsNoTime(t *testing.T) {
	d := newServingDesk(0)
	d.starve()
	for range 2 * lease.RootTerm / lease.NodeRenewal {
		d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Want: 1300, Renew: true, Acked: d.granted().Seq, Holding: 1900, Obeying: true})
		asked := d.now
		if d.wait(lease.NodeRenewal); d.granted().Until != asked.Add(lease.NodeTerm) || d.granted().Headroom != 1900 {
			t.Fatalf("at %v the last grant was %+v", d.now, d.granted())
		}
	}
	d.report()
	d.offer.Headroom = 700
	d.confirm()
	if d.wait(policyWait + tick); d.granted().Headroom != 700 {
		t.Errorf("after a lowering the last grant was %+v", d.granted())
	}
}

// The root would take the nodes to want nothing, and cut them all.
func TestASuccessorTellsNoWantsBeforeItsPolicyHasHadTime(t *testing.T) {
	d := newInheritingDesk(1900)
	d.starve()
	d.list(2, wire.Member{Floor: 1200})
	d.reportThat(wire.Report{Landed: 1900, Holding: 1900, Until: later})
	if d.wait(time.Second / 2); d.summary.Uses[0].Wants != nil || d.granted().Headroom != 1900 {
		t.Errorf("it told %+v and granted %+v", d.summary.Uses[0], d.granted())
	}
}

func TestAbsurdTargetsAreHeldToTheOffer(t *testing.T) {
	for target, granted := range map[power.Watts]power.Watts{1 << 40: 1000, -5000: 0} {
		d := newDeskUnder(1000, 0)
		d.config.Distort = func(power.Watts) power.Watts { return target }
		d.list(2, wire.Member{Floor: 1200})
		d.report()
		if d.wait(lease.RootRenewal); d.granted().Headroom != granted {
			t.Errorf("aimed at %v, it granted %+v", target, d.granted())
		}
	}
}
