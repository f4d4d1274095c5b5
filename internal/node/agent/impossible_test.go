package agent

import (
	"testing"
	"time"

	"wattlease/internal/protocol/wire"
)

func TestAnImpossibleReadingIsReportedAsUnmeasured(t *testing.T) {
	b := newBench()
	b.reading.Draw = 4_294_967
	b.wait(time.Second)
	var totals wire.Totals
	totals.Add(wire.Reading{Answering: true, Setting: 2000, Draw: b.report.Draw, SensorFailed: b.meter.sensorFailed()})
	if totals.Draw != 0 || totals.Unmeasured != 2000 {
		t.Errorf("the totals are %+v", totals)
	}
}

func TestAReadingThatThePartsCanDrawIsPossibleHoweverNarrowTheRange(t *testing.T) {
	b := newBench()
	b.hardware.Boost, b.meter.sheet.Boost = 5000, 5000
	b.reading.Draw = b.hardware.Max + 5000
	if b.wait(time.Second); b.meter.sensorFailed() || !b.meter.conduct.overdrawn() {
		t.Errorf("it reports %+v", b.report)
	}
}
