package generate

import (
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
	Lockstep    Workload = "lockstep"    // every job advances at its slowest node's pace
	Ranged      Workload = "ranged"      // many jobs have a minimum or a maximum of their own
)

// workloads shape one job of each family.
var workloads = map[Workload]func(*generator, *scenario.Job){
	Mixed: (*generator).anyJob,
	Tight: (*generator).anyJob,
	Hover: func(g *generator, j *scenario.Job) { g.phases(j, 2350, 2750, 300*time.Millisecond, 3*time.Second) },
	Swing: func(g *generator, j *scenario.Job) {
		j.Priority = pick(g, power.High, power.Low)
		if j.Priority == power.High {
			g.swing(j)
		} else {
			g.steady(j)
		}
	},
	Unannounced: func(g *generator, j *scenario.Job) {
		g.anyJob(j)
		j.Unannounced = true
	},
	Aperiodic: func(g *generator, j *scenario.Job) {
		j.Priority = g.priority()
		g.aperiodic(j)
	},
	Lockstep: func(g *generator, j *scenario.Job) {
		g.anyJob(j)
		g.barriers(j)
	},
	Ranged: func(g *generator, j *scenario.Job) {
		g.anyJob(j)
		least := g.watts(usual.Min, usual.Max)
		j.Unannounced, j.Range = false, power.JobRange{Min: pick(g, 0, 0, least), Max: pick(g, 0, 0, g.watts(least, usual.Max))}
	},
}

// workload fills the machine with jobs of one family.
func (g *generator) workload(family Workload) {
	if family == Tight {
		g.Machine.Cap = g.each(usual.Min + g.watts(20, 120))
	}
	shape := func(j *scenario.Job) {
		j.Spread, j.Noise, j.Skew = pick(g, 0, 0.01, 0.03, 0.06), pick(g, 0, 0.01, 0.02, 0.05), g.skew()
		workloads[family](g, j)
	}
	g.fill(shapes{shape, shape, shape})
}

func (g *generator) priority() power.Priority {
	return pick(g, power.High, power.Low, power.Normal, power.Normal, power.Normal)
}

func (g *generator) anyJob(j *scenario.Job) {
	j.Priority, j.Unannounced = g.priority(), g.chance(0.1)
	pick(g, g.steady, g.steady, g.swing, g.aperiodic)(j)
}

func (g *generator) steady(j *scenario.Job) {
	j.Power = []scenario.Step{{Power: g.watts(2500, usual.Max)}}
}

func (g *generator) swing(j *scenario.Job) {
	busy := g.span(300*time.Millisecond, 4*time.Second)
	j.Power = []scenario.Step{{Power: g.watts(2900, usual.Max)}, {At: busy, Power: g.watts(1300, 2200)}}
	j.Period = busy + g.span(150*time.Millisecond, 1500*time.Millisecond)
}

func (g *generator) aperiodic(j *scenario.Job) {
	g.phases(j, pick[power.Watts](g, 1400, 2200, 2600), usual.Max, 100*time.Millisecond, 6*time.Second)
}

// phases gives a job steps of random heights and lengths, to its end.
func (g *generator) phases(j *scenario.Job, low, high power.Watts, shortest, longest time.Duration) {
	for at := time.Duration(0); at < j.End-j.Start; at += g.span(shortest, g.span(shortest, longest)) {
		j.Power = append(j.Power, scenario.Step{At: at, Power: g.watts(low, high)})
	}
}
