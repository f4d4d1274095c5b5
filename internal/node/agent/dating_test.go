package agent

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestADateThatMovesOnDuringAGapMeasuresNothing(t *testing.T) {
	var p past
	p.add(1000, &usage{})
	d := dating{elapsed: 1000, pace: 1, low: 5000, high: 5001, first: 1, checked: 1000, found: true}
	d.noteReport(0)
	if d.check(0, wire.Dating{Earliest: 6004, Latest: 6005}, &p); p.end() <= 1000 || p.total.millis != 0 {
		t.Errorf("the past is %+v", p)
	}
}
