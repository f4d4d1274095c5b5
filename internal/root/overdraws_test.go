package root

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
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
