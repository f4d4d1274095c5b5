package guard

import (
	"math"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/parts"
)

// unread stands for a sample that fails.
const unread = -1

// read has the sensors give some draws, and returns the node's reading of them.
func (n *node) read(draws ...power.Watts) device.Reading {
	for range 2 { // The first round may complete a reading that other samples began.
		n.now++
		for i, draw := range draws {
			var err error
			if draw == unread {
				err = errSilent
			}
			n.Sampled(n.now, i, parts.Reading{Draw: draw}, err)
		}
	}
	return n.Sense()
}

func TestADrawIsNeverClippedAndCountsWhatIsUnreadAtItsWorst(t *testing.T) {
	boosted := gpu
	boosted.Boost = 100
	metered, alone := mixed, Config{Parts: []parts.Rating{boosted}}
	metered.Meter = &cpu.Device
	for name, c := range map[string]struct {
		config Config
		draws  []power.Watts
		want   power.Watts
	}{
		"each part a little high":     {mixed, []power.Watts{101, 202, 202, 50}, 705},
		"a part ignores its limit":    {mixed, []power.Watts{100, 700, 200, 50}, 1200},
		"and another's sensor failed": {mixed, []power.Watts{unread, 700, 200, 50}, 1500},
		"a meter":                     {metered, []power.Watts{unread, 200, 200, 50, 610}, 610},
		"a meter that failed":         {metered, []power.Watts{100, 200, 200, 50, unread}, 700},
		"one part":                    {alone, []power.Watts{204}, 204},
		"one part that failed":        {alone, []power.Watts{unread}, 800},
	} {
		if r := guarded(t, c.config).read(c.draws...); r.Draw != c.want {
			t.Errorf("%s: the node reads %+v", name, r)
		}
	}
}

func TestReadingsGoOnWhileASensorFailsOrHangs(t *testing.T) {
	for _, fault := range []fault{lost, hangs} {
		n := guarded(t, mixed)
		n.fakes[1].sensorFault = fault
		n.run(2*gpu.Sample + sampleGrace)
		n.renewFor(3*time.Second, func() {
			if r := n.Sense(); n.now.Sub(r.At) > gpu.Sample || r.Draw != 700+gpu.Span() || r.Counted != 350 || !r.Incomplete {
				t.Fatalf("with fault %d, the reading at %d is %+v", fault, n.now, r)
			}
		})
		n.fakes[1].sensorFault = sound
		n.renewFor(time.Second, func() {
			if r := n.Sense(); r.Counted > 550 || r.Counted < 550 && !r.Incomplete {
				t.Fatalf("after fault %d, the node reads %+v", fault, r)
			}
		})
		if r := n.Sense(); r.Draw != 700 || r.Incomplete {
			t.Errorf("after fault %d, the node reads %+v", fault, r)
		}
	}
}

func TestTheEnergyIsThePartsAndNoneOfTheRests(t *testing.T) {
	n, _ := leased(t)
	drawn := func() (joules float64) {
		for _, p := range n.fakes {
			joules += p.joules
		}
		return joules
	}
	billed, last := drawn(), n.Sense().At
	n.renewFor(time.Minute, func() {
		n.fakes[1].demand = [...]power.Watts{33, 700, 0}[time.Duration(n.now)/(37*ms)%3]
		r := n.Sense()
		billed, last = billed+float64(r.Counted)*r.At.Sub(last).Seconds(), r.At
	})
	if math.Abs(billed-drawn()) > 0.1 {
		t.Errorf("%.1f J were billed, and %.1f J drawn", billed, drawn())
	}
}

func TestASampleFromBeforeAPauseIsNotPassedOffAsFresh(t *testing.T) {
	n := guarded(t, Config{Parts: []parts.Rating{gpu}})
	n.hung = true
	n.run(5 * time.Second)
	if n.Sampled(n.now, 0, parts.Reading{Draw: 90}, nil); n.Sense().Draw != gpu.Max || !n.Sense().Incomplete {
		t.Errorf("the node reads %+v", n.Sense())
	}
}

func TestOneLostSampleLeavesNoSensorARoundBehind(t *testing.T) {
	n := guarded(t, Config{Parts: []parts.Rating{cpu, cpu}})
	for round := range power.Watts(4) {
		n.now = n.now.Add(cpu.Sample)
		if round > 0 {
			n.Sampled(n.now, 0, parts.Reading{Draw: 10 * round}, nil)
		}
		n.Sampled(n.now, 1, parts.Reading{Draw: 10 * round}, nil)
		if r := n.Sense(); round > 0 && r.Draw != 20*round {
			t.Errorf("two parts that draw %v each read %v", 10*round, r.Draw)
		}
	}
}

func TestAReadingSaysHowMuchOfItStandsInForFailedSensors(t *testing.T) {
	if r := guarded(t, mixed).read(unread, 700, 200, 50); r.Guessed != cpu.Max-cpu.Min || r.Unlimited {
		t.Errorf("the node reads %+v", r)
	}
}

func TestASampleThatCannotBeTrueCountsAsAFailedOne(t *testing.T) {
	metered := mixed
	metered.Meter = &gpu.Device
	for name, c := range map[string]struct {
		draws []power.Watts
		want  power.Watts
		gap   bool
	}{
		"a sound meter":           {[]power.Watts{100, 200, 200, 50, 610}, 610, false},
		"a meter in megawatts":    {[]power.Watts{100, 200, 200, 50, 4_294_967}, 700, true},
		"a meter under its parts": {[]power.Watts{100, 200, 200, 50, 300}, 700, true},
		"a counter that restarts": {[]power.Watts{255_000, 200, 200, 50, unread}, 1000, true},
	} {
		n := guarded(t, metered)
		for range 30 {
			n.now = n.now.Add(cpu.Sample)
			n.read(c.draws...)
		}
		if r := n.Sense(); r.Draw != c.want || r.Incomplete != c.gap {
			t.Errorf("%s: the node reads %+v", name, r)
		}
	}
}

func TestAJumpOfAnEnergyCounterIsNotBilled(t *testing.T) {
	n := guarded(t, mixed)
	n.fakes[1].joules += 255_000
	n.renewFor(time.Second, func() {
		if r := n.Sense(); r.Counted != 550 && !r.Incomplete {
			t.Fatalf("the node reads %+v", r)
		}
	})
}

func TestALimitThatIsUndercutIsWrittenAgainAtNoCostToOthers(t *testing.T) {
	n := guarded(t, mixed)
	writes := n.fakes[0].writes
	n.Limited(n.now, 0, cpu.Min, parts.ErrUndercut)
	n.renewFor(time.Second, func() { n.expect(Guarding) })
	if more := n.fakes[0].writes - writes; more != 1 {
		t.Errorf("it was written %d times", more)
	}
}

func TestOneFrozenPartDoesNotDiscreditAMeterThatMoves(t *testing.T) {
	metered := mixed
	metered.Meter = &gpu.Device
	for frozen, before := range map[string][]power.Watts{"part": {300, 700, 700, 50, 1900}, "meter": {100, 60, 60, 50, 420}} {
		n := guarded(t, metered)
		for _, draws := range [][]power.Watts{before, {100, 700, 60, 50, 420}} {
			for range 30 {
				n.now = n.now.Add(cpu.Sample)
				n.read(draws...)
			}
		}
		if r := n.Sense(); r.Incomplete != (frozen == "meter") || r.Incomplete == (r.Draw == 420) {
			t.Errorf("with a frozen %s, the node reads %+v", frozen, r)
		}
	}
}

func TestALimitThatAnotherProgramLiftedBringsNoTrial(t *testing.T) {
	n, _ := leased(t)
	for range 2 {
		n.now = n.now.Add(cpu.Sample)
		n.read(500, n.parts[1].limit, 200, 50)
	}
	if n.Untested() != 1 {
		t.Fatalf("the parts on trial are %b", n.Untested())
	}
	if n.Limited(n.now, 0, 500, nil); n.Untested() != 0 {
		t.Errorf("once its limit has read back, they are %b", n.Untested())
	}
}
