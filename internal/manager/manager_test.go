package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestNoGrantBeforeTheRootHasConfirmedTheRun(t *testing.T) {
	d := newDesk()
	if len(d.grants) != 0 {
		t.Fatalf("granted %+v", d.grants)
	}
	d.confirm()
	if d.step(); len(d.grants) != 1 || d.grants[0].Headroom != 1900 {
		t.Fatalf("granted %+v", d.grants)
	}
}

func TestAReportWithNoRunIsIgnored(t *testing.T) {
	d := newDesk()
	for range 2 { // it would make each later report a claim
		d.hear(&wire.Report{Node: "n1", Fence: d.tenure.Fence, Clock: d.now, Holding: 1000})
	}
	if held, unclaimed := d.Stats().Held, d.members["n1"].lease.Unclaimed(); held != 1900 || unclaimed {
		t.Fatalf("held %d; unclaimed: %v", held, unclaimed)
	}
}

func TestARenewalBetweenPassesKeepsUnderTheHighestSetting(t *testing.T) {
	d := newDesk()
	d.confirm()
	d.step()
	d.list(3, wire.Member{Floor: 1600, FloorVersion: 3})
	d.report()
	if g := d.grants[len(d.grants)-1]; g.Floor != 1600 || g.Headroom != 1500 {
		t.Fatalf("granted %d W above %d W", g.Headroom, g.Floor)
	}
}

func TestAJobsEndLeavesItsNodesWhatIdleNodesDraw(t *testing.T) {
	d := newDesk()
	reads := func(draw power.Watts) {
		d.now = d.now.Add(time.Second)
		d.hear(&wire.Report{Node: "n1", Run: 1, Fence: d.tenure.Fence, Clock: d.now, Sensed: wire.Sensed{Draw: draw, Bound: 3100}})
	}
	reads(1400)
	d.list(3, wire.Member{Floor: 1200, Job: 3})
	reads(3000)
	d.list(4, wire.Member{Floor: 1200})
	if d.step(); d.members["n1"].want() < 1400 || d.members["n1"].want() > 1500 || d.members["n1"].estimate.Idle() != 1400 {
		t.Fatalf("want %d W after the job", d.members["n1"].want())
	}
}
