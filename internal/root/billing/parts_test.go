package billing

import (
	"slices"
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/base/ranges"
)

func TestCuttingRegionsKeepsTheirSize(t *testing.T) {
	all := Period{0, 100}
	list := regions{{ranges.Set{1, 11}, all}}.without(Region{ranges.Set{4, 6}, Period{20, 30}}).cutAt(25).cutAt(70)
	if got := list.nodeMillis(all); got != 980 || list.covers(Region{ranges.Set{5, 7}, Period{29, 31}}) || !list.covers(Region{ranges.Set{5, 7}, Period{30, 99}}) {
		t.Errorf("%v have %d node-ms", list, got)
	}
}

func TestANodeCountsForTheNewestRunOfTheHighestPriority(t *testing.T) {
	var b Book
	b.Advance(Clock{Now: 100}, 0)
	place := func(started int64, priority power.Priority, node uint32) *Run {
		return b.Place(Placement{Label: Label{Key: Key{"7", started}, Priority: priority}, Nodes: ranges.Of(node), Hostlist: func() string { return "" }}, 0)
	}
	urgent, older, newer := place(1, power.High, 1), place(2, power.Normal, 1), place(3, power.Normal, 1)
	place(4, power.High, 1000)
	if got := slices.Collect(b.index.near(Region{ranges.Of(1), Period{0, 100}})); len(got) != 3 {
		t.Errorf("%d runs are near the node", len(got))
	}
	if !urgent.everOutranks(newer) || !newer.everOutranks(older) || older.everOutranks(newer) {
		t.Error("the runs have the wrong order")
	}
}
