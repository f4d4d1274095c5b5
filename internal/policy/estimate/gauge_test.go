package estimate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
)

const tick = 10 * time.Millisecond

var gpu = datasheet.Range{Min: 1200, Max: 3100}

type demand func(at time.Duration) power.Watts

// rig runs a gauge on a simulated device, and grants it whatever it wants, up to limit.
type rig struct {
	Gauge
	sheet    datasheet.Sheet
	device   model.Device
	now      clock.Time
	limit    power.Watts
	granted  power.Watts
	settings []power.Watts // at each tick
	peers    *crew         // nil, or the nodes of its job, which all report as it does
}

// outcome is in mean watts, and in writes a second.
type outcome struct{ lacked, wasted, writes float64 }

func newRig(d datasheet.Device, seed uint64, demand demand) *rig {
	return newRigWithin(gpu, d, seed, demand)
}

func newRigWithin(within datasheet.Range, d datasheet.Device, seed uint64, demand demand) *rig {
	r := &rig{sheet: datasheet.Sheet{Range: within, Device: d}, limit: within.Max}
	config := model.Config{Device: d, Dial: model.Exact{}, Seed: seed, Demand: func(at clock.Time) (power.Watts, clock.Time) {
		at = max(at, 0)
		return demand(at.Sub(0)), at.Add(tick - at.Sub(0)%tick)
	}}
	r.device = model.New(config, model.Write{Setting: device.Setting{Cap: within.Min, Floor: within.Min}})
	r.Gauge = NewGauge(0, r.sheet)
	r.SetJob(0, 1)
	return r
}

func (r *rig) run(d time.Duration) (o outcome) {
	for range d / tick {
		r.now = r.now.Add(tick)
		for r.device.Land(r.now) {
		}
		r.settings = append(r.settings, r.device.Setting(r.now))
		if r.now.Sub(0)%r.sheet.Sample == 0 {
			seen := r.device.Sample(r.now)
			r.Observe(Sample{
				At: seen.At, Draw: seen.Draw, Throttled: seen.Throttled,
				Lowest: slices.Min(r.recent(r.sheet.Window)), Highest: slices.Max(r.recent(r.sheet.Window + r.sheet.Settle)),
			})
		}
		if want := min(max(r.pooledWant(), r.sheet.Min), r.limit); want != r.granted {
			r.granted, o.writes = want, o.writes+1/d.Seconds()
			r.device.Write(r.now, model.Write{Setting: device.Setting{Cap: want, Floor: r.sheet.Min, Until: clock.Never}})
			r.device.Land(r.now)
		}
		gap := float64(r.device.Demand(r.now)-r.device.Bound(r.now)) * tick.Seconds() / d.Seconds()
		o.lacked, o.wasted = o.lacked+max(gap, 0), o.wasted+max(-gap, 0)
	}
	return o
}

func (r *rig) pooledWant() power.Watts {
	if r.peers == nil {
		return r.Belief().Want
	}
	r.peers.wait(tick)
	r.peers.turn(0, r.peers.Nodes, 0, r.Belief())
	return r.peers.wants[0]
}

func (r *rig) recent(d time.Duration) []power.Watts {
	return r.settings[max(len(r.settings)-1-int(d/tick), 0):]
}

func named(name string) datasheet.Device {
	d, _ := datasheet.Named(name)
	return d
}

// devices has the named ones and some that nothing was tuned on.
var devices = map[string]datasheet.Device{
	"ideal": named("ideal"), "inband": named("inband"), "bmc": named("bmc"),
	"exact with no flag": {Timing: datasheet.Timing{Sample: 50 * time.Millisecond}},
	"slow with a flag":   {Timing: datasheet.Timing{Write: 200 * time.Millisecond, Settle: 500 * time.Millisecond, Sample: 500 * time.Millisecond}, Sensor: datasheet.Sensor{Flag: true}},
	"badly biased":       {Timing: named("inband").Timing, Sensor: datasheet.Sensor{Error: 0.005, Bias: 0.03}},
}

func onEachDevice(t *testing.T, test func(t *testing.T, d datasheet.Device, seed uint64)) {
	for name, d := range devices {
		for seed := range uint64(5) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) { test(t, d, seed) })
		}
	}
}

func steady(w power.Watts) demand { return func(time.Duration) power.Watts { return w } }

// noisy changes every slot, by up to that fraction either way.
func noisy(d demand, fraction float64, slot time.Duration, seed uint64) demand {
	return func(at time.Duration) power.Watts {
		u := rand.New(rand.NewPCG(seed, uint64(at/slot))).Float64()*2 - 1
		return min(power.Watts(float64(d(at))*(1+fraction*u)), gpu.Max)
	}
}

func swing(high, low power.Watts, busy, dip time.Duration) demand {
	return func(at time.Duration) power.Watts {
		if at%(busy+dip) < busy {
			return high
		}
		return low
	}
}

// doubt is how far above its demand a sensor's bias may keep a node.
func doubt(d datasheet.Device, w float64) float64 { return 2 * d.Bias * w }

func TestASteadyNodeIsNeitherStarvedNorPampered(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, noisy(steady(2400), 0.02, 500*time.Millisecond, seed))
		r.run(30 * time.Second)
		// The noise is 48 W either way, so no fixed setting gets both under 12 W. A slow
		// device may keep a margin all the time, which wastes 72 W.
		allowed := 36 + doubt(d, 2400)
		if d.Settle >= 500*time.Millisecond {
			allowed += 36
		}
		if o := r.run(2 * time.Minute); o.lacked > 30+d.Bias*2400 || o.wasted > allowed || o.writes > 6 {
			t.Errorf("%+v", o)
		}
	})
}

func TestARiseIsFoundWithNoWarning(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, noisy(swing(1700, 2900, time.Minute, time.Hour), 0.02, 500*time.Millisecond, seed))
		r.run(time.Minute + 9*time.Second + 4*d.Sample)
		if o := r.run(10 * time.Second); o.lacked > 50+d.Bias*2900 {
			t.Errorf("%+v", o)
		}
	})
}

func TestAThrottledNodeDoesNotForgetItsWant(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, steady(2800))
		r.run(10 * time.Second)
		r.limit = 2000
		if r.run(time.Minute); float64(r.Belief().Want) < 2770-d.Bias*2800 {
			t.Errorf("%+v", r.Belief())
		}
	})
}

// The node never gets its peak, and must not take the dip for all that it wants.
func TestAThrottledNodeComesBackFromADip(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, swing(3000, 1500, 20*time.Second, 10*time.Second))
		r.limit = 2500
		if r.run(29 * time.Second); !r.Belief().Dip || r.Belief().Peak < 2500 {
			t.Errorf("in the dip: %+v", r.Belief())
		}
		if r.run(1500*time.Millisecond + 3*d.Sample); r.Belief().Want < 2500 {
			t.Errorf("after it: %+v", r.Belief())
		}
	})
}

func TestLongDipsAreChased(t *testing.T) {
	onEachDevice(t, func(t *testing.T, d datasheet.Device, seed uint64) {
		r := newRig(d, seed, swing(3000, 1500, 30*time.Second, 30*time.Second))
		// Leaving it at its peak would waste 750 W.
		if o := r.run(5 * time.Minute); o.lacked+o.wasted > 200+doubt(d, 3000) {
			t.Errorf("%+v", o)
		}
	})
}

func TestDipsTooShortForTheDeviceAreLeftAlone(t *testing.T) {
	for name, c := range map[string]struct {
		device    string
		busy, dip time.Duration
	}{
		"one sample each":   {"ideal", 50 * time.Millisecond, 50 * time.Millisecond},
		"within the settle": {"inband", time.Second, 150 * time.Millisecond},
		"a checkpoint":      {"bmc", 10 * time.Second, 2 * time.Second},
	} {
		for _, shift := range []time.Duration{0, c.busy} {
			d := swing(3100, 1300, c.busy, c.dip)
			r := newRig(named(c.device), 1, func(at time.Duration) power.Watts { return d(at + shift) })
			r.run(3*time.Second + 3*c.busy)
			if o := r.run(time.Minute); o.lacked > 30 || o.writes > 2 {
				t.Errorf("%s, shifted by %v: %+v", name, shift, o)
			}
		}
	}
}

func TestWattsAreBackInTimeForARegularRise(t *testing.T) {
	r := newRig(named("inband"), 1, swing(3000, 1500, 2*time.Second, time.Second))
	r.peers = newCrew(quorum, r.sheet.Timing)
	r.run(10 * time.Second)
	// Waiting for the sensor would lack 60 W, and never giving them up would waste 500 W.
	if o := r.run(time.Minute); o.lacked > 15 || o.wasted > 300 {
		t.Errorf("%+v", o)
	}
}

func TestNoiseThatCannotBeFollowedIsNotChased(t *testing.T) {
	r := newRig(named("ideal"), 1, noisy(steady(2400), 0.02, 50*time.Millisecond, 1))
	r.run(10 * time.Second)
	if o := r.run(time.Minute); o.lacked+o.wasted > 36 || o.writes > 3 {
		t.Errorf("%+v", o)
	}
}

// Its dips are seen for exactly one sample, so their mean comes down to that and never under it.
func TestFlickerIsLeftAloneAgainAfterALongerDip(t *testing.T) {
	flicker := swing(3100, 1300, 50*time.Millisecond, 50*time.Millisecond)
	r := newRig(named("ideal"), 1, func(at time.Duration) power.Watts {
		if at > 4*time.Second && at < 4300*time.Millisecond {
			return 1300
		}
		return flicker(at)
	})
	r.run(6 * time.Second)
	if o := r.run(10 * time.Second); o.lacked > 30 || o.writes > 2 {
		t.Errorf("%+v", o)
	}
}
