package estimate

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// stubborn is a network that is sure of one level, whatever it is shown.
type stubborn float32

func (s stubborn) Forecast(string, *Evidence, *Memory, *Activations) Forecast {
	return Forecast{Modes: [Anchors]Mode{{1, float32(s), LeastScale}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}, {0, 0, 1}}}
}

// timeToReach gives a lone node all that it wants, a round trip late, and returns how long it takes to get its demand.
func timeToReach(f Forecaster, device string, even, demand power.Watts) time.Duration {
	d, _ := datasheet.Named(device)
	var n Node
	e, gauge, bounds := Estimator{Forecaster: f}, NewGauge(&datasheet.Sheet{Range: gpu, Device: d}), []power.Watts{1400}
	new(Job).Join(&n, true, &Habits{Even: even})
	n.SetJob(0, true)
	for now := clock.Time(d.Sample); now < clock.Time(time.Minute); now = now.Add(d.Sample) {
		bound := bounds[max(len(bounds)-1-int((d.Write+d.Window)/d.Sample), 0)]
		if bound >= demand {
			return now.Sub(0)
		}
		gauge.Observe(Sample{At: now, Draw: bound, Throttled: true, Bound: bound, Highest: bound}, false)
		n.Hear(now, &wire.Report{Clock: now, Sensed: gauge.Tell(now)}, gpu, d.Timing)
		e.Update(now, "n1", &n)
		bounds = append(bounds, n.Want)
	}
	return time.Minute
}

func TestAPinnedNodeClimbsWhateverTheForecastSays(t *testing.T) {
	for device, limit := range map[string]time.Duration{"ideal": time.Second, "inband": 7 * time.Second, "bmc": 14 * time.Second} {
		if took := timeToReach(stubborn(0.1), device, 1000, 3000); took > limit {
			t.Errorf("%s: %v", device, took)
		}
	}
}

func TestWithNextToNoHeadroomANodeClimbsLater(t *testing.T) {
	if ample, scarce := timeToReach(stubborn(0.1), "inband", 1000, 1500), timeToReach(stubborn(0.1), "inband", 20, 1500); scarce < 3*ample {
		t.Errorf("%v with ample headroom, and %v with scarce", ample, scarce)
	}
}

// lone is a node with a job, whose bound does not follow its want.
type lone struct {
	Node
	gauge Gauge
	sheet datasheet.Sheet
	now   clock.Time
}

func newLone(device string) *lone {
	d, _ := datasheet.Named(device)
	l := &lone{sheet: datasheet.Sheet{Range: gpu, Device: d}}
	l.gauge = NewGauge(&l.sheet)
	new(Job).Join(&l.Node, true, &Habits{Even: 1000})
	l.SetJob(0, true)
	return l
}

// read gives it one reading after another for some time.
func (l *lone) read(f Forecaster, d time.Duration, draw, bound power.Watts) {
	e := Estimator{Forecaster: f}
	for range d / l.sheet.Sample {
		l.now = l.now.Add(l.sheet.Sample)
		l.gauge.Observe(Sample{At: l.now, Draw: draw, Bound: bound, Highest: bound}, false)
		l.Hear(l.now, &wire.Report{Clock: l.now, Sensed: l.gauge.Tell(l.now)}, l.sheet.Range, l.sheet.Timing)
		e.Update(l.now, "n1", &l.Node)
	}
}

// Spare watts or its floor can keep a node well above its level.
func TestAPinnedNodeClimbsThoughAFallIsForetoldForGood(t *testing.T) {
	l := newLone("inband")
	if l.read(stubborn(0.1), 10*time.Second, 2000, 2000); l.Want <= 2000 {
		t.Errorf("it wants %v", l.Want)
	}
}

// A real node's floor may be just under its highest setting. A cushion is then wider than its range, and still cheap.
func TestANodeWithANarrowRangeClimbsAsSoonAsAny(t *testing.T) {
	l := newLone("bmc")
	l.sheet.Min = 3040
	if l.read(stubborn(0), 8*time.Second, 3040, 3040); l.Want < 3100 {
		t.Errorf("it wants %v", l.Want)
	}
}

func TestALeapThatWasForNothingIsNotMadeAgainAtOnce(t *testing.T) {
	l := newLone("inband")
	pin := func(free, pinned time.Duration) power.Watts {
		l.read(stubborn(0.16), free, 1500, 1560)
		l.read(stubborn(0.9), pinned, 1555, 1560)
		return l.Want
	}
	const once = 100 * time.Millisecond
	first, again, lasting, later := pin(10*time.Second, once), pin(time.Second, once), pin(time.Second, 5*once), pin(12*time.Second, once)
	if again > 1700 || min(first, lasting, later) < 2800 {
		t.Errorf("it wants %v at first, %v soon after, %v if it stays pinned, and %v later", first, again, lasting, later)
	}
}

func TestAForecastsMedianAndExcessAreThoseOfItsModes(t *testing.T) {
	f := stubborn(0.8).Forecast("", nil, nil, nil)
	f.Modes[0].Weight, f.Modes[1] = 0.7, Mode{0.3, 0.2, LeastScale}
	if median := f.quantile(0.5, 11); math.Abs(float64(median-0.8)) > 0.002 {
		t.Errorf("the median is %v", median)
	}
	if excess := f.above(0.5); math.Abs(float64(excess-0.7*0.3)) > 0.001 {
		t.Errorf("the excess over 0.5 is %v", excess)
	}
}

func TestNoReportMakesAWantOutsideTheRange(t *testing.T) {
	for _, name := range datasheet.Names() {
		d, _ := datasheet.Named(name)
		var n Node
		e := Estimator{Forecaster: Trained()}
		new(Job).Join(&n, true, new(Habits))
		for i := range 5000 {
			wild := func(k int) power.Watts { return [...]power.Watts{0, 1, 1200, 3100, 1 << 40}[i/k%5] }
			now := clock.Time(i+1) * clock.Time(d.Sample)
			n.Hear(now, &wire.Report{Clock: now, Sensed: wire.Sensed{
				Count: uint32(wild(2)) - uint32(i%2), Pinned: uint32(wild(3)), Age: time.Duration(wild(11)-1) * time.Duration(i), Draw: wild(1), Bound: wild(5),
				MeanDraw: wild(7), MeanBound: wild(13), Error: wild(17), Doubt: wild(19), AtBound: i%3 == 0, Flag: i%23 < 5,
			}}, gpu, d.Timing)
			if e.Update(now, "n1", &n); n.Want < gpu.Min || n.Want > n.Peak || n.Peak > gpu.Max || math.IsNaN(float64(n.mean+n.memory[0]+n.job.stir)) {
				t.Fatalf("%s, report %d: %+v", name, i, n)
			}
		}
	}
}
