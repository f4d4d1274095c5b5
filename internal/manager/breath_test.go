package manager

import (
	"testing"
	"time"
)

func TestAManagerIsHeardThroughoutALongRead(t *testing.T) {
	d := newServingDesk(0)
	beats, breaths := d.beats, uint64(0)
	for range 100 {
		d.now = d.now.Add(10 * time.Millisecond)
		if d.report(); d.Breathe(d.now) {
			breaths++
		}
	}
	if breaths < 7 || breaths > 10 || d.beats-beats != breaths || d.now.Sub(d.summary.Renewal.Sent) > 2*breathGap {
		t.Errorf("in 1 s it sent %d heartbeats in %d breaths, and its last summary %v ago", d.beats-beats, breaths, d.now.Sub(d.summary.Renewal.Sent))
	}
	if d.step(); !d.lateness.overloaded() {
		t.Error("it takes its turns for short, and would share watts at full cost")
	}
}
