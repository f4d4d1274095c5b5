package train

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/estimate"
	"wattlease/internal/verify/scenario"
)

// dice draws what a network is trained on.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool             { return d.Float64() < p }
func (d dice) between(low, high float64) float64 { return low + (high-low)*d.Float64() }

// anyScale is as likely to return a value of one order of magnitude as of another.
func (d dice) anyScale(low, high float64) float64 {
	return math.Exp(d.between(math.Log(low), math.Log(high)))
}

// sometimes returns 0, or with that chance a value of any scale.
func (d dice) sometimes(p, low, high float64) float64 {
	if d.chance(p) {
		return d.anyScale(low, high)
	}
	return 0
}

func seconds(s float64) time.Duration {
	return time.Duration(s * float64(time.Second)).Round(time.Millisecond)
}

// device returns one of a class: mostly a named one, or else any other within the limits.
func (d dice) device(class int) datasheet.Device {
	for _, name := range []string{"bmc", "ideal", "inband"} {
		if named, _ := datasheet.Named(name); estimate.ClassOf(named.Timing) == class && d.chance(0.7) {
			return named
		}
	}
	for {
		var v datasheet.Device
		v.Write, v.Settle = seconds(d.sometimes(0.75, 0.005, 0.5)), seconds(d.sometimes(0.75, 0.01, 2))
		v.Sample = seconds(min(d.anyScale(0.018, 1.5), 1))
		v.Window = [...]time.Duration{0, v.Sample, v.Sample, seconds(min(d.anyScale(0.02, 2), 1))}[d.IntN(4)]
		v.Error, v.Bias, v.Flag = d.sometimes(0.8, 0.002, 0.05), d.sometimes(0.7, 0.002, 0.05), d.chance(0.25)
		if estimate.ClassOf(v.Timing) == class {
			return v
		}
	}
}

// machine returns a few nodes, in groups that each run one job after another.
func (d dice) machine(class int) (s *scenario.Scenario, groups [][]int) {
	s = &scenario.Scenario{Name: "training", Machine: scenario.NewMachine(0, 0)}
	m := &s.Machine
	m.Device, m.NodesPerProcess = d.device(class), [...]int{1, 1, 8, 8}[d.IntN(4)]
	s.Duration = seconds(d.between(25, 45) * (1 + 0.5*float64(class*class)/2)).Truncate(tick)
	if d.chance(0.15) { // or a network's memory could drift in a long job
		s.Duration *= 3
	}
	if d.chance(0.15) {
		m.Min = power.Watts(d.between(0.15, 0.6) * float64(m.Max))
	}
	m.Idle = m.Min + power.Watts(d.sometimes(0.15, 0.01, 0.2)*float64(m.Max-m.Min))
	for range [...]int{1, 1, 1, 1, 2}[d.IntN(5)] {
		style := d.style()
		var group []int
		for range max(int(style.nodes), 1) {
			m.Nodes++
			group = append(group, m.Nodes)
		}
		d.queue(s, group, style)
		groups = append(groups, group)
	}
	return s, groups
}

// style is what the jobs of a group have in common.
type style struct {
	nodes, length, gap float64
	variety            float64 // the factor by which lengths and gaps may differ from the usual
	unannounced        float64 // the part of the jobs that the scheduler does not tell of
	alike              bool    // each is the same as the one before, as in an array
	parallel           bool    // they are like synchronous jobs in all but perhaps that, so that only waits can tell the two apart
	synchronous        bool
	movements          uint64 // decides which kinds of movement its jobs have; 0 leaves that to each
}

func (d dice) style() style {
	s := style{nodes: d.anyScale(0.8, 20), length: d.anyScale(5, 600), gap: d.anyScale(0.1, 3), alike: d.chance(0.35)}
	if s.variety = d.between(1.5, 4); d.chance(0.06) { // a stream of small tasks, or a log that is played quickly
		s.length, s.gap, s.variety = d.anyScale(0.3, 5), d.anyScale(0.05, 6), d.between(2, 8)
	}
	s.unannounced = [...]float64{0, 0, 0, 0, 0, 0, 0.1, 0.1, 0.25, 1}[d.IntN(10)]
	if s.parallel = d.chance(0.55); s.parallel {
		s.synchronous = d.chance(0.3)
		s.nodes, s.length, s.unannounced = d.anyScale(6, 56), d.anyScale(12, 600), s.unannounced/4
	}
	if d.chance(0.6) {
		s.movements = d.Uint64()
	}
	return s
}

// queue adds a group's jobs.
func (d dice) queue(s *scenario.Scenario, group []int, style style) {
	start, seed := seconds(d.sometimes(0.15, 1, 100)), d.Uint64()
	for start < s.Duration {
		if !style.alike {
			seed = d.Uint64()
		}
		end := min(start+seconds(style.length*d.anyScale(1/style.variety, style.variety)), s.Duration)
		job := dice{rand.New(rand.NewPCG(seed, 0))}.job(&s.Machine, end-start, style)
		job.ID, job.Nodes, job.Start, job.End, job.Unannounced = fmt.Sprint("j", len(s.Jobs)), group, start, end, d.chance(style.unannounced)
		s.Jobs = append(s.Jobs, job)
		start = end + seconds(style.gap*d.anyScale(1/style.variety, style.variety)+d.sometimes(min(0.1, style.length/30), 2, 60))
	}
}
