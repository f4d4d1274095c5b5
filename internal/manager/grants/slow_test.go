package grants

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// Node 0 is cut from 1,000 W to make a lower offer fit. Its device takes 8 s over that, and a lease lasts 2.8 s.
// A cut that waits behind a raise to 1,100 W looks the same for 4 s whether or not it then fails.
func TestOnlyALateCutOfASlowDeviceCostsTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		lands, answersUntil time.Duration
		waits               bool
		otherKeeps          power.Watts
	}{
		"it lands and settles":        {2 * time.Second, time.Minute, false, 1000},
		"it lands behind a write":     {4 * time.Second, time.Minute, true, 300},
		"it fails behind a write":     {time.Minute, time.Minute, true, 300},
		"it never lands":              {time.Minute, time.Minute, false, 400},
		"the node hangs as it is cut": {time.Minute, 0, false, 400},
	} {
		t.Run(name, func(t *testing.T) {
			b := newServingBench(2, 2000)
			b.offer.Holds = true
			var g wire.Grant
			for place, n := range b.whole().leases {
				n.terms.Hold, n.terms.Timing = datasheet.KeepSetting, datasheet.Timing{Write: 2 * time.Second, Settle: 6 * time.Second}
				n.Raise(1000)
				n.Grant(b.now, &g)
				b.report(place, wire.Report{Landed: 1000, Holding: 1000, Until: clock.Never})
			}
			cut, other := b.whole().leases[0], b.whole().leases[1]
			if c.waits {
				b.confirm(2100)
				cut.Raise(1100)
				cut.Grant(b.now, &g)
			}
			cut.Lower(400)
			b.confirm(1400)
			cut.Grant(b.now, &g)
			awaits := g.Seq + 1
			const step = 400 * time.Millisecond
			for since := step; since <= 8*time.Second; since += step {
				b.now = b.now.Add(step)
				landed := power.Watts(1000)
				if since >= c.lands {
					landed = 400
				}
				if since <= c.answersUntil {
					b.report(0, wire.Report{Landed: landed, Holding: 1000, Awaits: awaits})
				}
				b.report(1, wire.Report{Landed: 1000, Holding: 1000, Until: clock.Never})
				b.confirm(1400)
				other.Grant(b.now, &g)
				// The other's cut must have the time for a write, in the lowering's 5 s.
				if b.Advance(b.now); since >= 2800*time.Millisecond && other.Offer() != c.otherKeeps {
					t.Fatalf("after %v the other node is offered %v, want %v", since, other.Offer(), c.otherKeeps)
				}
			}
		})
	}
}

// Node 1 is raised, and an offer that crosses that raise has node 0 cut. The limit is passed until that cut has settled.
func TestAPassedLimitWithdrawsOnlyTheRaisesThatShouldHaveLanded(t *testing.T) {
	for after, want := range map[time.Duration]power.Watts{time.Second: 800, 6 * time.Second: 100} {
		b := newServingBench(2, 2000)
		b.offer.Holds = true
		var g wire.Grant
		landed := []power.Watts{1000, 100}
		for place, n := range b.whole().leases {
			n.terms.Hold, n.terms.Timing, n.terms.WritesPerMin = datasheet.KeepSetting, datasheet.Timing{Write: 2 * time.Second, Settle: 6 * time.Second}, 6
			n.Raise(landed[place])
			n.Grant(b.now, &g)
		}
		cut, raised := b.whole().leases[0], b.whole().leases[1]
		raised.Raise(800)
		raised.Grant(b.now, &g)
		b.now = b.now.Add(after)
		for place, watts := range landed {
			b.report(place, wire.Report{Landed: watts, Holding: watts, Until: clock.Never})
		}
		b.confirm(1700)
		cut.Lower(900)
		if raised.Grant(b.now, &g); g.Headroom != want {
			t.Errorf("%v after its raise it is granted %v, want %v", after, g.Headroom, want)
		}
	}
}
