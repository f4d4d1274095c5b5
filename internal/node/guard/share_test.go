package guard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
	"wattlease/internal/protocol/lease"
)

func TestSharesAddUpAndServeWantsFirst(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var all []part
		var least, wanted, most power.Watts
		for _, sheet := range rapid.SliceOfN(rapid.SampledFrom(mixed.Parts), 1, 12).Draw(t, "parts") {
			want := power.Watts(rapid.Int64Range(int64(sheet.Min), int64(sheet.Max)).Draw(t, "want"))
			steady := power.Watts(rapid.Int64Range(int64(sheet.Min), int64(want)).Draw(t, "steady"))
			all, least, wanted, most = append(all, part{Rating: sheet, demand: demand{steady: steady, want: want}}), least+sheet.Min, wanted+want, most+sheet.Max
		}
		budget := power.Watts(rapid.Int64Range(int64(least), int64(most)).Draw(t, "budget"))
		left := budget
		for i, got := range share(all, budget) {
			p := all[i]
			if left -= got; got < p.Min || got > p.Max || budget >= wanted && got < p.want || budget <= wanted && got > p.want {
				t.Fatalf("a part of %v that wants %v got %v", p.Range, p.want, got)
			}
		}
		if left != 0 {
			t.Fatalf("%v was left", left)
		}
	})
}

func TestWattsFollowDemandWithoutEverBeingCountedTwice(t *testing.T) {
	n := guarded(t, mixed)
	n.grant(1400, 700, lease.NodeTerm)
	n.run(n.sheet.Write)
	for busy := range 4 {
		n.fakes[0].demand, n.fakes[1+busy%2].demand, n.fakes[2-busy%2].demand = 150, 700, 80
		n.renewFor(3*time.Second, func() {
			if n.bound() > 1400 || n.Sense().Draw > 1400 && busy > 0 {
				t.Fatalf("the bounds add up to %v, and the node reads %v", n.bound(), n.Sense().Draw)
			}
		})
		if got := n.fakes[1+busy%2].draw(); got != 700 || n.fakes[0].draw() != 150 {
			t.Errorf("the busy GPU draws %v, and the processor %v", got, n.fakes[0].draw())
		}
	}
}

// twoGPUs returns a node of two that want 700 W and 300 W, and have nearly that.
func twoGPUs(t *testing.T) *node {
	n := guarded(t, Config{Parts: []parts.Rating{gpu, gpu}})
	n.fakes[1].demand = 300
	n.grant(1005, 400, lease.NodeTerm)
	n.run(n.sheet.Write)
	n.renewFor(5*time.Second, func() {})
	return n
}

func TestAPartThatLacksLittleTakesLittleFromABusyOne(t *testing.T) {
	n := twoGPUs(t)
	n.fakes[1].demand = 310
	n.renewFor(10*time.Second, func() {
		if n.fakes[0].draw() < 650 {
			t.Fatalf("the busy GPU draws %v", n.fakes[0].draw())
		}
	})
}

func TestAPartThatStaysHeldBackGetsItsFairShare(t *testing.T) {
	n := twoGPUs(t)
	n.fakes[1].demand = 700
	if n.renewFor(5*time.Second, func() {}); n.fakes[1].draw() < 500 || !n.Sense().Throttled {
		t.Errorf("it draws %v, and the node reads %+v", n.fakes[1].draw(), n.Sense())
	}
}

func TestAPartWithPeaksTakesNothingThatAnotherUsesAllTheTime(t *testing.T) {
	n := twoGPUs(t)
	n.renewFor(10*time.Second, func() {
		n.fakes[1].demand = [...]power.Watts{200, 700}[time.Duration(n.now)/(150*ms)%2]
	})
	if n.fakes[0].draw() < 600 {
		t.Errorf("the busy GPU draws %v", n.fakes[0].draw())
	}
}

func TestAPartIsSeenToBeHeldBackHoweverLowItsSensorReads(t *testing.T) {
	for _, sensor := range []datasheet.Sensor{{Bias: 0.002}, {Error: 0.05, Bias: 0.01}} {
		cpu := cpu
		cpu.Sensor = sensor
		n := guarded(t, Config{Parts: []parts.Rating{cpu, cpu}})
		n.blind = true
		for setting := power.Watts(500); setting < 800; setting += 14 {
			n.grant(setting, 200, lease.NodeTerm)
			n.run(time.Second)
			lowest := power.Watts(math.Round(float64(n.fakes[0].limit) * (1 - sensor.Error - sensor.Bias)))
			if n.read(lowest, cpu.Max); n.parts[0].want != cpu.Max {
				t.Fatalf("with %+v, a part that reads %v under %v wants %v", sensor, lowest, n.fakes[0].limit, n.parts[0].want)
			}
		}
	}
}

func TestASteadyNodeIsNotWritten(t *testing.T) {
	n, _ := leased(t)
	n.fakes[0].demand, n.fakes[1].demand = 250, 300
	n.renewFor(3*time.Second, func() {})
	before := n.sum(func(p *fakePart) power.Watts { return power.Watts(p.writes) })
	n.renewFor(10*time.Second, func() {})
	if after := n.sum(func(p *fakePart) power.Watts { return power.Watts(p.writes) }); after != before {
		t.Errorf("%d more writes", after-before)
	}
}

// A manager that sets a node to what its readings ask for must not starve a part, nor find the node content while one is starved.
func TestAReadingAsksForWhatThePartsNeed(t *testing.T) {
	n := guarded(t, mixed)
	n.fakes[0].demand, n.fakes[1].demand, n.fakes[2].demand = 20, 600, 50
	n.grant(1000, 700, lease.NodeTerm)
	n.run(2 * time.Second)
	if r := n.Sense(); r.Draw != 150+50+20+500+50 || r.Draw+r.Tied < 1000 {
		t.Errorf("with a starved GPU the node reads %+v", r)
	}
	n.grant(2000, 700, lease.NodeTerm)
	n.run(2 * time.Second)
	needs := n.Sense().Draw + n.Sense().Tied
	if n.grant(needs, 700, lease.NodeTerm); needs > 1150 {
		t.Errorf("the node asks for %v, where 1,100 W would do", needs)
	}
	n.renewFor(5*time.Second, func() {
		if r := n.Sense(); r.Draw+r.Tied > needs || n.fakes[1].draw() != 600 {
			t.Fatalf("the GPU draws %v, and the node reads %+v", n.fakes[1].draw(), n.Sense())
		}
	})
}

// A manager adds a cushion of its own where there is no flag.
func TestOnlyANodeWithAFlagAsksForItsPartsCushions(t *testing.T) {
	for sheet, cushioned := range map[parts.Rating]bool{cpu: false, gpu: true} {
		n := guarded(t, Config{Parts: []parts.Rating{sheet, gpu}})
		n.fakes[0].demand, n.fakes[1].demand = 300, 300
		n.grant(1000, 400, lease.NodeTerm)
		if n.run(2 * time.Second); n.Sense().Draw != 600 || (n.Sense().Tied > 0) != cushioned {
			t.Errorf("with a flag: %t, the node reads %+v", sheet.Flag, n.Sense())
		}
	}
}

func TestPartsWithFlagsTieUpOnlyTheirSensorsError(t *testing.T) {
	n := guarded(t, Config{Parts: []parts.Rating{gpu, gpu}})
	n.fakes[0].demand, n.fakes[1].demand = 300, 300
	n.grant(1000, 400, lease.NodeTerm)
	if n.run(2 * time.Second); n.Sense().Tied > 2*(3+1) {
		t.Errorf("the node reads %+v", n.Sense())
	}
}

func TestWattsThatHaveMovedAreNotReadTwice(t *testing.T) {
	lagging, prompt := gpu, gpu
	lagging.Settle, lagging.Window, prompt.Settle, prompt.Window = 0, time.Second, 0, 0
	n := guarded(t, Config{Parts: []parts.Rating{lagging, prompt}})
	n.fakes[1].demand = 0
	n.grant(900, 400, lease.NodeTerm)
	n.run(2 * time.Second)
	n.fakes[1].demand = 700
	n.renewFor(2*time.Second, func() {
		if n.Sense().Draw > 900 {
			t.Fatalf("the node reads %v", n.Sense().Draw)
		}
	})
}

// trial is two packages and four GPUs under one setting. Each part's demand is drawn anew about once in each phase.
type trial struct {
	slow     bool // the parts are as the drivers assume of RAPL and NVML
	together bool // like parts have one demand
	setting  power.Watts
	phase    time.Duration
}

// unmet runs for ten minutes. It returns the percentage of energy that the setting allowed, and the parts wanted, but did not get.
func (c trial) unmet(t failer, evenly bool) float64 {
	cpu, gpu := cpu, gpu
	if c.slow {
		cpu.Timing = datasheet.Timing{Write: 50 * ms, Settle: time.Second, Sample: 100 * ms, Window: time.Second}
		gpu.Timing, gpu.Write = cpu.Timing, 100*ms
		cpu.Error, cpu.Bias, gpu.Error, gpu.Bias = 0.05, 0.002, 0.05, 0.01
	}
	n := boot(t, Config{Parts: []parts.Rating{cpu, cpu, gpu, gpu, gpu, gpu}, Rest: 300})
	n.blind = evenly // a guard that has no readings takes every part to want its highest limit
	n.run(2 * time.Second)
	n.grant(c.setting, 1300, lease.NodeTerm)
	n.run(time.Second)
	random := rand.New(rand.NewPCG(1, uint64(c.phase)))
	var possible, drawn power.Watts
	n.renewFor(10*time.Minute, func() {
		for i, p := range n.fakes {
			if c.together && i != 0 && i != 2 {
				p.demand = n.fakes[i-1].demand
			} else if random.Int64N(int64(c.phase/ms)) == 0 {
				p.demand = p.Min/2 + power.Watts(random.Int64N(int64(p.Max-p.Min/2)))
			}
		}
		possible += min(c.setting, n.sum(func(p *fakePart) power.Watts { return p.demand }))
		drawn += n.sum((*fakePart).draw)
	})
	return 100 * float64(possible-drawn) / float64(possible)
}

func BenchmarkSharing(b *testing.B) {
	for _, c := range []trial{{}, {together: true}, {slow: true}, {slow: true, together: true}} {
		for _, c.setting = range []power.Watts{2000, 2600, 3200} {
			for _, c.phase = range []time.Duration{300 * ms, time.Second, 3 * time.Second, 10 * time.Second, time.Minute} {
				b.Run(fmt.Sprintf("slow=%v/together=%v/%v/%v", c.slow, c.together, c.setting, c.phase), func(b *testing.B) {
					b.ReportMetric(c.unmet(b, true), "even-unmet-%")
					b.ReportMetric(c.unmet(b, false), "shared-unmet-%")
				})
			}
		}
	}
}
