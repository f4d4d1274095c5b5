package root

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

var heldNode = wire.Reading{Setting: 1200, Draw: 3100, Answering: true, Departing: true}

func TestAnOverdrawStandsUntilAReadingClearsIt(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	expect := func(when string, want int) {
		t.Helper()
		if got := len(slices.Collect(d.state.Overdrawn())); got != want {
			t.Fatalf("%s, %d nodes are overdrawn", when, got)
		}
	}
	d.manage(time.Second, heldNode)
	expect("while agents say so", 2)
	d.manage(2*time.Second, silentNode)
	expect("while they are silent", 2)
	d.elect()
	d.manage(2*time.Second, wire.Reading{Setting: 1200, Draw: 3100, Answering: true})
	expect("after an election and their restart", 2)
	d.manage(time.Second, wire.Reading{Setting: 1200, Draw: 1200, Answering: true, Within: true})
	expect("once they are within their grants", 0)
}

func TestASensorsNoiseStaysOutOfTheLog(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	noisy, lower := heldNode, heldNode
	noisy.Draw, lower.Draw = 3050, 2500
	d.manage(time.Second, heldNode)
	if d.manage(time.Second, noisy); d.state.Node("n1").Overdraw != 3100 {
		t.Errorf("recorded %v", d.state.Node("n1").Overdraw)
	}
	if d.manage(time.Second, lower); d.state.Node("n1").Overdraw != 2500 {
		t.Errorf("recorded %v after a real change", d.state.Node("n1").Overdraw)
	}
}

func TestReadingsOfAnOlderRosterShowAnOverdraw(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.manage(time.Second, silentNode)
	e := d.leader.enclaves[0]
	page := wire.Page{Version: e.Roster, Total: 2}
	d.save(state.Request{Kind: state.SetHardware, Nodes: "n2", Max: 2000})
	e.receiveReadings(d.now, &wire.Readings{Page: page, Nodes: []wire.Reading{heldNode, silentNode}})
	if d.wait(100 * time.Millisecond); d.state.Node("n1").Overdraw == 0 {
		t.Error("the overdraw is not on record")
	}
}

func TestASecondMachineThatOnlyWatchesCountsAtItsHighestSetting(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	watching := datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}
	watching.Mode = datasheet.Watch
	for range 3 {
		d.wait(time.Second)
		d.Receive(d.now, otherAddr, &wire.Announce{Node: "n1", Run: 2, Floor: 1200, Hardware: watching, Within: true})
	}
	if d.wait(time.Second); d.state.Overdraws().SetAside != watching.Max-1200 {
		t.Errorf("the overdraws are %+v", d.state.Overdraws())
	}
}

func TestAMachineWithNoNodeThatOnlyWatchesCountsAtItsHighestSetting(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	watching := datasheet.Hardware{ID: 8, Sheet: *d.state.Node("n1").Sheet}
	watching.Mode = datasheet.Watch
	for range 3 {
		d.wait(time.Second)
		d.Receive(d.now, otherAddr, &wire.Announce{Node: "gone", Run: 2, Floor: 1200, Hardware: watching, Within: true})
	}
	if d.wait(time.Second); d.state.Overdraws().SetAside != watching.Max-1200 {
		t.Errorf("the overdraws are %+v", d.state.Overdraws())
	}
}

func TestOnlyEvidenceOfATestEndsAQuarantine(t *testing.T) {
	d := newDesk(datasheet.Ideal)
	d.announceFrom(agentAddr, 7, 1)
	d.manage(time.Second, heldNode)
	d.manage(2*time.Second, wire.Reading{Setting: 1200, Draw: 1200, Answering: true, Within: true, OnTrial: true})
	forgetful := wire.Reading{Setting: 1437, Draw: 1200, Answering: true, Within: true, Trusted: true}
	nearItsSetting, passed := forgetful, forgetful
	nearItsSetting.Draw, passed.Passed = 1437, true
	for _, r := range []wire.Reading{silentNode, forgetful, nearItsSetting} {
		if d.manage(2*time.Second, r); !d.state.Node("n1").OnTrial {
			t.Fatalf("%+v ended the quarantine", r)
		}
	}
	if d.manage(2*time.Second, passed); d.state.Node("n1").OnTrial {
		t.Error("a test that was passed did not end the quarantine")
	}
}
