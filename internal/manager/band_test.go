package manager

import (
	"testing"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

func TestASlightRaiseOfASlowDeviceWaitsButNotForGood(t *testing.T) {
	d := newDeskUnder(1000, 0)
	d.list(2, wire.Member{Floor: 1200, Timing: datasheet.Timing{Write: 500 * time.Millisecond, Settle: time.Second}})
	offerFor := func(offer power.Watts, length time.Duration) power.Watts {
		d.offer.Headroom = offer
		for range length / sweep {
			var r wire.Report
			if len(d.grants) > 0 {
				g := d.granted()
				r = wire.Report{Acked: g.Seq, Awaits: g.Seq + 1, Holding: g.Headroom, Landed: g.Headroom, Until: g.Until}
			}
			d.reportThat(r)
			d.wait(sweep)
		}
		return d.granted().Headroom
	}
	first := offerFor(1000, 3*time.Second)
	if got := offerFor(1020, 3*time.Second); got != first {
		t.Errorf("a slight raise took it from %v to %v at once", first, got)
	}
	later := offerFor(1020, stayFor)
	if later < 1015 {
		t.Errorf("in the end it has %v", later)
	}
	if got := offerFor(later-5, sweep); got > later-5 {
		t.Errorf("under a slightly lower offer it keeps %v", got)
	}
}
