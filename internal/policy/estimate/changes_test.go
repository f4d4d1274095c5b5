package estimate

import (
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

const second, milli = time.Second, time.Millisecond

// change is a new demand, and when it begins.
type change struct {
	at    time.Duration
	watts power.Watts
}

func changing(first power.Watts, changes ...change) demand {
	return func(at time.Duration) power.Watts {
		watts := first
		for _, c := range changes {
			if at >= c.at {
				watts = c.watts
			}
		}
		return watts
	}
}

func sloping(first power.Watts, perSecond float64) demand {
	return func(at time.Duration) power.Watts { return first + power.Watts(perSecond*at.Seconds()) }
}

// poor returns a device whose sensor is 2% off, and reads the mean since its last sample.
func poor(write, settle, sample time.Duration) datasheet.Device {
	return datasheet.Device{
		Timing: datasheet.Timing{Write: write, Settle: settle, Sample: sample, Window: sample},
		Sensor: datasheet.Sensor{Error: 0.02, Bias: 0.01},
	}
}

// Each case bounds the mean watts that are lacked or wasted over some time, and over many seeds. Its demand
// comes a little later with each seed, so that it changes at every point of a sample and of the probes' cycle.
func TestAChangingDemandIsFollowed(t *testing.T) {
	inband, bmc := named("inband"), named("bmc")
	for name, c := range map[string]struct {
		device      datasheet.Device
		demand      demand
		limit       power.Watts
		from, until time.Duration
		most        float64
	}{
		"a throttled node's fall starts no search for peaks": {bmc, changing(3100, change{10 * second, 1540}), 2200, 16 * second, 26 * second, 60},
		"a gentle fall is not noise":                         {inband, sloping(2900, -10), gpu.Max, 10 * second, 50 * second, 33},
		"a steep fall is not noise":                          {inband, sloping(3000, -25), gpu.Max, 10 * second, 50 * second, 70},
		"a steep fall keeps no margin for good":              {bmc, sloping(3000, -25), gpu.Max, 20 * second, 50 * second, 240},
		"probes catch up with a gentle rise":                 {inband, sloping(1700, 10), gpu.Max, 20 * second, 80 * second, 27},
		"a poor sensor's margin ends early":                  {poor(0, 450*milli, 50*milli), changing(3100, change{10 * second, 1800}), gpu.Max, 17 * second, 22 * second, 20},
		"a late rise is followed by no wide margin": {
			poor(150*milli, 0, 20*milli), changing(3100, change{5 * second, 1200}, change{30 * second, 1500}), gpu.Max, 34 * second, 38 * second, 15,
		},
		"slow probes leave time between them":   {poor(500*milli, 450*milli, second), steady(2000), gpu.Max, 20 * second, 80 * second, 66},
		"probes settle, so the gain is learned": {poor(150*milli, 2*second, 250*milli), steady(2000), gpu.Max, 5 * second, 25 * second, 90},
		"a large rise after small ones is met in time on a slow device": {
			bmc, changing(2300, change{10 * second, 1600}, change{16 * second, 1700}, change{30 * second, 2900}), gpu.Max, 38 * second, 44 * second, 51,
		},
		"a quick device probes thrice in a cycle": {
			inband, changing(2400, change{30 * second, 3000}), gpu.Max, 34 * second, 38 * second, 20,
		},
	} {
		t.Run(name, func(t *testing.T) {
			const seeds = 20
			mean := 0.0
			for seed := range uint64(seeds) {
				late := time.Duration(seed) * 370 * milli
				r := newRig(c.device, seed, func(at time.Duration) power.Watts { return c.demand(max(at-late, 0)) })
				r.limit = c.limit
				r.run(c.from + late)
				o := r.run(c.until - c.from)
				mean += (o.lacked + o.wasted) / seeds
			}
			if mean > c.most {
				t.Errorf("%.1f W are lacked or wasted, and %v W may be", mean, c.most)
			}
		})
	}
}

func TestALightJobOnASlowDeviceKeepsNoMargin(t *testing.T) {
	for seed := range uint64(5) {
		r := newRig(named("bmc"), seed, steady(1450))
		if r.run(4 * second); r.Belief().Want > 1465 {
			t.Errorf("seed %d: %+v", seed, r.Belief())
		}
	}
}

func TestAMarginThatIsMetOnlyInPartEnds(t *testing.T) {
	r := newRig(poor(0, 0, 50*milli), 1, changing(3100, change{10 * second, 1800}))
	r.run(10*second + 500*milli)
	r.limit = 1830
	if r.run(6 * second); r.run(10*second).wasted > 15 {
		t.Errorf("%+v", r.Belief())
	}
}

// The node was cut by more than it later falls, so the cut would explain the fall if its peaks were hidden.
func TestAFallFromASettingThatWasDrawnWholeStartsNoSearch(t *testing.T) {
	p := newPeaks(datasheet.Sheet{Range: gpu, Device: named("bmc")}, false)
	for i, seen := range []point{{2290, 3100}, {2290, 3100}, {2290, 3100}, {2270, 2260}, {2050, 2350}, {2000, 2350}} {
		r := reading{at: clock.Time(0).Add(time.Duration(i+1) * second), watts: seen.watts, setting: seen.setting, highest: seen.setting}
		r.pinned = r.watts >= r.setting
		if p.observe(r, false, true); p.stage != watching {
			t.Fatalf("reading %d starts a search", i)
		}
	}
}

// On a wide range, the least step to a new level is more than a margin. The level must not follow that margin up, or it is never outgrown.
func TestALargeRiseOnAPoorSensorIsNotClimbedMarginByMargin(t *testing.T) {
	longWindow, longSettle := poor(0, 30*milli, 20*milli), poor(5*milli, 2*second, second)
	longWindow.Window, longSettle.Bias = second, 0.002
	for name, d := range map[string]datasheet.Device{"a long window": longWindow, "a long settle": longSettle} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(200) {
				rise := 3*second + time.Duration(seed)*120*milli
				r := newRigWithin(datasheet.Range{Min: 1500, Max: 6000}, d, seed, changing(1500, change{rise, 6000}))
				if r.run(rise + 10*second); r.granted < 5000 {
					t.Errorf("seed %d: after 10 s it has %v", seed, r.granted)
				}
			}
		})
	}
}
