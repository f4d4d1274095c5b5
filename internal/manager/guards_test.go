package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
)

var realNode = wire.Member{Floor: 1200, Guard: datasheet.Guard{Watchdog: datasheet.MaxWatchdog}}

func newDeskOfRealNode() *desk {
	d := newInheritingDesk(0)
	d.list(2, realNode)
	d.report()
	d.wait(2 * tick)
	return d
}

// wantHeldFor demands that the node's 1.9 kW stay held for that long, and not a second more.
func (d *desk) wantHeldFor(t *testing.T, length time.Duration) {
	t.Helper()
	if d.wait(length); d.Stats().Held != 1900 {
		t.Fatalf("held %v", d.Stats().Held)
	}
	if d.wait(time.Second); d.Stats().Held != 0 {
		t.Fatalf("held %v a second later", d.Stats().Held)
	}
}

func TestALapseFreesNothingUntilTheWatchdogHasFired(t *testing.T) {
	newDeskOfRealNode().wantHeldFor(t, lease.Stretch(lease.NodeTerm)+datasheet.MaxWatchdog)
}

func TestAnAcknowledgedCutWaitsForNoWatchdog(t *testing.T) {
	d := newDeskOfRealNode()
	d.lower(500)
	d.reportThat(wire.Report{Acked: d.granted().Seq, Holding: 500, Landed: 500, Obeying: true})
	if d.step(); d.Stats().Held != 500 {
		t.Fatalf("held %v", d.Stats().Held)
	}
}

func TestTheReserveLastsUntilTheWatchdogsHaveFired(t *testing.T) {
	d := newInheritingDesk(1900)
	d.list(2, realNode)
	d.wantHeldFor(t, lease.Stretch(lease.RootTerm)+datasheet.MaxWatchdog)

	unrostered := newInheritingDesk(1900)
	unrostered.offer.Guarded = true
	unrostered.wantHeldFor(t, lease.Stretch(lease.RootTerm)+datasheet.MaxWatchdog+datasheet.MaxSettle)
}
