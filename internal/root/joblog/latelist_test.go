package joblog

import (
	"testing"

	"wattlease/internal/protocol/wire"
)

func TestATallyThatRunsFarPastALateEndIsAGap(t *testing.T) {
	for lasted, wantGap := range map[int64]bool{15_000: true, 36_000_000: false} {
		d := newDesk()
		millis := uint64(lasted + 60_000)
		joules := uint64(3*lasted + 60_000) // it idles at 1 kW after a job of 3 kW
		d.tellAt(1000+int64(millis), wire.Tally{Job: d.tag(), ID: 1, Age: millis, Millis: millis, Joules: joules})
		for _, r := range d.Runs {
			r.resize(d.now, 1000+lasted, 0)
		}
		got := d.record()
		if (got.Measured == 0) != wantGap || abs(got.Sums.Joules-3*got.Measured) > got.Measured/100 {
			t.Errorf("a job of %d ms has %d J in %d ms", lasted, got.Sums.Joules, got.Measured)
		}
	}
}
