package generate

import (
	"fmt"
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Workload names a family of jobs.
type Workload string

// The workloads. All but Mixed attack one habit of a policy that was tuned on
// busy, regular and announced jobs.
const (
	Mixed       Workload = "mixed"       // jobs of every shape and priority
	Hover       Workload = "hover"       // total demand wanders around the cap
	Swing       Workload = "swing"       // swinging high-priority jobs against steady low ones
	Tight       Workload = "tight"       // the cap is barely above the floors
	Unannounced Workload = "unannounced" // the cluster is told of no job
	Aperiodic   Workload = "aperiodic"   // phases of any length and height, never repeated
)

var workloads = map[Workload]func(*generator){
	Mixed: func(g *generator) { g.fill(g.anyJob) },
	Hover: func(g *generator) {
		g.fill(func(j *scenario.Job) { g.phases(j, 2350, 2750, 300*time.Millisecond, 3*time.Second) })
	},
	Swing: func(g *generator) {
		g.fill(func(j *scenario.Job) {
			if j.Priority = pick(g, power.High, power.Low); j.Priority == power.High {
				g.swing(j)
			} else {
				g.steady(j)
			}
		})
	},
	Tight: func(g *generator) {
		g.Machine.Cap = g.each(g.Machine.Min + g.watts(20, 120))
		g.fill(g.anyJob)
	},
	Unannounced: func(g *generator) {
		g.fill(func(j *scenario.Job) {
			g.anyJob(j)
			j.Unannounced = true
		})
	},
	Aperiodic: func(g *generator) {
		g.fill(func(j *scenario.Job) {
			j.Priority = g.priority()
			g.aperiodic(j)
		})
	},
}

const smallestJob = 8

// fill cuts the machine into blocks, and runs one job after another on each. One
// block is two fifths of the machine, and its first job ends early in the run.
func (g *generator) fill(shape func(*scenario.Job)) {
	free := g.scattered()
	for size := len(free) * 2 / 5; len(free) >= smallestJob; size = g.jobSize() {
		big := len(free) == g.Machine.Nodes
		size = min(size, len(free))
		nodes := slices.Sorted(slices.Values(free[:size]))
		free = free[size:]
		for start := time.Duration(0); start < g.Duration-time.Second; {
			length := g.span(2*time.Second, time.Minute)
			if big {
				length = g.span(g.Duration/5, g.Duration/2)
			}
			j := scenario.Job{
				ID: fmt.Sprintf("j%d", len(g.Jobs)+1), Nodes: nodes, Start: start, End: min(start+length, g.Duration),
				Spread: pick(g, 0, 0.01, 0.03, 0.06), Noise: pick(g, 0, 0.01, 0.02, 0.05),
			}
			shape(&j)
			g.Jobs = append(g.Jobs, j)
			start = j.End + pick(g, 0, g.span(0, time.Second), g.span(0, min(g.Duration/6, 10*time.Second)))
		}
	}
}

// scattered returns every node, as shuffled runs of neighbours.
func (g *generator) scattered() []int {
	runs := slices.Collect(slices.Chunk(numbers(1, g.Machine.Nodes), pick(g, 4, 12, 40)))
	g.rng.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
	return slices.Concat(runs...)
}

// jobSize has a heavy tail: most jobs are small, and a few take a tenth of the machine.
func (g *generator) jobSize() int {
	return int(min(smallestJob/math.Pow(1-g.rng.Float64(), 0.6), float64(max(g.Machine.Nodes/10, smallestJob))))
}

func (g *generator) priority() power.Priority {
	return pick(g, power.High, power.Low, power.Normal, power.Normal, power.Normal)
}

func (g *generator) anyJob(j *scenario.Job) {
	j.Priority, j.Unannounced = g.priority(), g.chance(0.1)
	pick(g, g.steady, g.steady, g.swing, g.aperiodic)(j)
}

func (g *generator) steady(j *scenario.Job) {
	j.Power = []scenario.Step{{Power: g.watts(2500, g.Machine.Max)}}
}

func (g *generator) swing(j *scenario.Job) {
	busy := g.span(300*time.Millisecond, 4*time.Second)
	j.Power = []scenario.Step{{Power: g.watts(2900, g.Machine.Max)}, {At: busy, Power: g.watts(1300, 2200)}}
	j.Period = busy + g.span(150*time.Millisecond, 1500*time.Millisecond)
}

func (g *generator) aperiodic(j *scenario.Job) {
	g.phases(j, pick[power.Watts](g, 1400, 2200, 2600), g.Machine.Max, 100*time.Millisecond, 6*time.Second)
}

// phases gives a job steps of random heights and lengths, to its end.
func (g *generator) phases(j *scenario.Job, low, high power.Watts, shortest, longest time.Duration) {
	for at := time.Duration(0); at < j.End-j.Start; at += g.span(shortest, g.span(shortest, longest)) {
		j.Power = append(j.Power, scenario.Step{At: at, Power: g.watts(low, high)})
	}
}
