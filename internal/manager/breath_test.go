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

func TestLeasesAreAtRiskInATakeoverAndWhileReportsWait(t *testing.T) {
	if d := newInheritingDesk(0); !d.LeasesAtRisk(d.now) {
		t.Error("not while it waits for a roster")
	}
	if d := newDesk(); !d.LeasesAtRisk(d.now) {
		t.Error("not while a node waits for its first grant")
	}
	d := newServingDesk(0)
	if d.wait(sweep); d.LeasesAtRisk(d.now) {
		t.Error("also while all is well")
	}
	d.now = d.now.Add(2 * longestQueue)
	if d.StepBehind(d.now); !d.LeasesAtRisk(d.now) {
		t.Error("not while messages are left unread")
	}
	if d.step(); d.LeasesAtRisk(d.now) {
		t.Error("also once it has caught up")
	}
}
