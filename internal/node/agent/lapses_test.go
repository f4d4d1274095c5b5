package agent

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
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

func TestUnderARampOnlyAGrantThatKnowsOfALapseEndsIt(t *testing.T) {
	for _, ramped := range []bool{false, true} {
		b := newBench()
		b.grant(7, 5, 1, 1000)
		ends := b.now.Add(lease.NodeTerm)
		b.wait(lease.NodeTerm + 2*period)
		takes := func(seq uint64, anchor clock.Time) bool {
			b.Receive(somewhere, &wire.Grant{
				Node: "n1", Run: 7, Fence: b.fence, Seq: seq, Floor: 1200, Headroom: 1000, Anchor: anchor, Until: anchor.Add(lease.NodeTerm), Ramped: ramped,
			})
			return b.writes[b.landed].At(b.now) == 2200
		}
		if took := takes(2, ends.Add(-period)); took == ramped {
			t.Errorf("ramped %v: a grant for a report from before the lapse is taken: %v", ramped, took)
		}
		if !takes(3, ends.Add(period)) {
			t.Errorf("ramped %v: a grant for a report of the lapse is not taken", ramped)
		}
	}
}
