package train

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/scenario"
)

// exercise is a few nodes, their jobs and their market. It does not change, so several networks can be compared on it.
type exercise struct {
	*scenario.Scenario
	market
	seed     uint64
	sheet    datasheet.Sheet
	groups   [][]int // the nodes that run one job after another, by their numbers from 1
	hinted   bool    // the synchronous jobs are announced as such
	enclaves int     // that a large job spans
	start    float32 // every node's setting before time zero

	dueWork, dueEnergy []float64 // by synchronous job: what it does, and draws above its floors, with all demand known
}

func newExercise(class int, seed uint64) *exercise {
	d := dice{rand.New(rand.NewPCG(seed, uint64(class)))}
	x := &exercise{seed: seed, hinted: d.chance(0.1), enclaves: [...]int{1, 1, 2, 3}[d.IntN(4)], start: float32(d.between(0.3, 0.8))}
	x.Scenario, x.groups = d.machine(class)
	x.sheet = x.Machine.Sheet(1)
	x.market = d.market(x.Duration, x.sheet.Timing)
	if len(x.Jobs) > 0 && d.chance(0.3) { // some of a job's nodes are pinned and the rest nearly, which looks much like waits
		x.holdNear(float32(x.Jobs[0].Power[0].Power-x.sheet.Min)/float32(x.sheet.Span()) + float32(d.between(-0.01, 0.04)))
	}
	x.playDue()
	return x
}

// supply returns the most that a node should draw at a time.
func (x *exercise) supply(at time.Duration) float64 {
	return float64(x.sheet.Min) + float64(min(x.levels[at/tick], 1))*float64(x.sheet.Span())
}

// playDue gives each synchronous job the sum of its nodes' ideals, divided so that all run at one speed.
func (x *exercise) playDue() {
	x.dueWork, x.dueEnergy = make([]float64, len(x.Jobs)), make([]float64, len(x.Jobs))
	run, bounds, idle := lockstep.New(x.Scenario), make([]float64, x.Machine.Nodes), float64(x.Machine.Idle)
	for at := time.Duration(0); !run.Over() && at < x.Duration; at += tick {
		for j := range x.Jobs {
			job := &x.Jobs[j]
			if !job.Synchronous() || at < job.Start || at >= job.End {
				continue
			}
			var has, wants float64
			for _, number := range job.Nodes {
				bounds[number-1] = float64(run.Span(number-1, at).Demand)
				has, wants = has+min(bounds[number-1], x.supply(at))-idle, wants+bounds[number-1]-idle
			}
			for _, number := range job.Nodes {
				bounds[number-1] = idle + (bounds[number-1]-idle)*has/max(wants, 1)
				x.dueEnergy[j] += (bounds[number-1] - float64(x.sheet.Min)) * tick.Seconds()
			}
		}
		run.Step(func(node int) float64 { return bounds[node] })
	}
	for j := range x.Jobs {
		x.dueWork[j] = run.Work(j)
	}
}
