package agent

import (
	"testing"
	"time"

	"wattlease/internal/protocol/lease"
)

func TestALapseIsReportedUntilTheLeaseHasBeenUnbrokenForAMinute(t *testing.T) {
	b, seq := newBench(), uint64(0)
	renewFor := func(d time.Duration) {
		for range d / time.Second {
			seq++
			b.grant(7, 5, seq, 1000)
			b.wait(time.Second)
		}
	}
	renewFor(5 * time.Second)
	if got := b.last().Lapses; len(got) != 0 {
		t.Fatalf("the wait for the first lease is reported as %v", got)
	}
	b.wait(lease.NodeTerm - time.Second + period)
	renewFor(lapseMemory - time.Second)
	if got := b.last().Lapses; len(got) != 1 || int64(got[0].LastedMS) != period.Milliseconds() {
		t.Fatalf("a lapse of %v is reported as %v", period, got)
	}
	renewFor(3 * time.Second)
	if got := b.last().Lapses; len(got) != 0 {
		t.Errorf("it is still reported, as %v", got)
	}
}
