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
func TestOnlyAFailedCutOfASlowDeviceCostsTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		lands, answersUntil time.Duration
		otherKeeps          power.Watts
	}{
		"it lands and settles":        {2 * time.Second, time.Minute, 1000},
		"it lands behind a write":     {4 * time.Second, time.Minute, 1000},
		"it never lands":              {time.Minute, time.Minute, 400},
		"the node hangs as it is cut": {time.Minute, 0, 400},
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
			cut.Lower(400)
			b.confirm(1400)
			cut.Grant(b.now, &g)
			const step = 400 * time.Millisecond
			for since := step; since <= 8*time.Second; since += step {
				b.now = b.now.Add(step)
				landed := power.Watts(1000)
				if since >= c.lands {
					landed = 400
				}
				if since <= c.answersUntil {
					b.report(0, wire.Report{Landed: landed, Holding: 1000})
				}
				b.report(1, wire.Report{Landed: 1000, Holding: 1000, Until: clock.Never})
				b.confirm(1400)
				other.Grant(b.now, &g)
				b.Advance(b.now)
			}
			if other.Offer() != c.otherKeeps {
				t.Errorf("the other node is offered %v, want %v", other.Offer(), c.otherKeeps)
			}
		})
	}
}
