package agent

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// wander has a node's demand and grants change at random, with outages and a device that is sometimes slow or disobeys.
// It calls sampled after each sample, and interrupted before anything else happens.
func (b *bench) wander(seed uint64, sampled func(repeated bool), interrupted func()) {
	rng := rand.New(rand.NewPCG(seed, 0))
	demand, served, obeys := power.Watts(2000), true, true
	for seq := range uint64(3000) {
		switch chance := rng.IntN(200); {
		case chance < 10:
			demand = power.Watts(1200 + rng.IntN(1900))
		case chance < 13:
			served, obeys, b.slow = rng.IntN(4) > 0, rng.IntN(12) > 0, rng.IntN(6) == 0
		case chance < 20:
			interrupted()
			b.land()
			b.Step()
		case chance < 45 && served:
			interrupted()
			b.grant(7, 5, b.Agent.grant.Seq+1+seq%50/49, max(power.Watts(rng.IntN(5)*475), b.Agent.grant.Headroom*power.Watts(chance%2)))
		}
		expected, bound := b.reading, b.writes[b.landed].At(b.now)
		if expected.Repeat(period); !obeys {
			bound = b.hardware.Max
		}
		b.now = b.now.Add(period)
		b.reading.At, b.reading.Draw, b.reading.Throttled = b.now, min(demand, bound), b.hardware.Flag && demand > bound
		b.reading.Counted = (expected.Draw + b.reading.Draw) / 2
		sampled(b.reading == expected)
	}
	interrupted()
}

func TestALullChangesNoReportTimerOrBill(t *testing.T) {
	for seed := range uint64(20) {
		sheet := []datasheet.Device{datasheet.Ideal, settling}[seed%2]
		plain, quick := benchOf(sheet), benchOf(sheet)
		var plainTimers, quickTimers []clock.Time
		plain.wander(seed, func(bool) {
			plain.lull.until = 0
			plainTimers = append(plainTimers, plain.Step())
		}, func() { plain.lull.until = 0 })

		var next, asleepUntil clock.Time
		var repeats, slept, glances int
		wake := func() {
			quick.TakeRepeats(repeats)
			repeats, asleepUntil = 0, 0
		}
		quick.wander(seed, func(repeated bool) {
			if repeated && quick.now < asleepUntil {
				repeats, slept = repeats+1, slept+1
			} else {
				wake()
				if _, enough := quick.Glance(); enough {
					glances++
				}
				next = quick.Step()
				_, asleepUntil = quick.Lull()
			}
			quickTimers = append(quickTimers, next)
		}, wake)

		if !reflect.DeepEqual([]any{plain.reports, plainTimers, plain.announces, plain.tallies}, []any{quick.reports, quickTimers, quick.announces, quick.tallies}) {
			t.Errorf("seed %d: the agents differ, after %d and %d reports", seed, len(plain.reports), len(quick.reports))
		}
		if glances == 0 || (slept > 0) != (sheet == datasheet.Ideal) {
			t.Errorf("seed %d: %d samples took a glance, and %d were slept through", seed, glances, slept)
		}
	}
}
