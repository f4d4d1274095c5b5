package generate

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// heldOutShapes are kept out of tuning, to show how a controller does on demand that it was not
// fitted to. Do not read this file or play these shapes to choose a design or a constant, or to train a model.
var heldOutShapes = map[string]shape{
	"bursts":     besideHungry((*generator).bursts),
	"staged":     besideHungry((*generator).staged),
	"stragglers": besideHungry((*generator).stragglers),
	"tiers":      (*generator).tiers,
	"crowded":    func(g *generator) { g.midSized(55, 80) },
	"loose":      func(g *generator) { g.midSized(105, 120) },
}

// HeldOutShapes returns, in order, the names of the shapes that no controller may be tuned on.
func HeldOutShapes() []string { return slices.Sorted(maps.Keys(heldOutShapes)) }

// bursts rest at a low level, and now and then work hard for a moment, as an interactive session does.
func (g *generator) bursts(nodes []int) {
	for part := range slices.Chunk(nodes, pick(g, 4, 16, 32)) {
		base, burst := g.watts(1250, 1600), g.anyScale(200*ms, 4*time.Second)
		job := scenario.Job{Nodes: part, Power: flat(base), Noise: 0.02, Skew: g.skew()}
		for at := g.ticks(tick, 6*burst); at < g.Duration; at += g.anyScale(burst, 12*burst) {
			job.Power = append(job.Power, scenario.Step{At: at, Power: g.watts(2300, usual.Max)})
			at += g.anyScale(burst/2, 2*burst)
			job.Power = append(job.Power, scenario.Step{At: at, Power: base})
		}
		g.add(job)
	}
}

// staged jobs read their input, set up in a few rising steps, compute, and write their output.
func (g *generator) staged(nodes []int) {
	for _, part := range g.parts(nodes) {
		for start := g.ticks(0, 5*time.Second); start < g.Duration-5*time.Second; {
			job := scenario.Job{Nodes: part, Start: start, Spread: 0.02, Noise: 0.01, Skew: g.ticks(0, 1500*ms)}
			reading, full, at := g.watts(1300, 1500), g.watts(2500, usual.Max), time.Duration(0)
			stages := pick[power.Watts](g, 2, 3, 5)
			for stage := range stages {
				job.Power = append(job.Power, scenario.Step{At: at, Power: reading + (full-reading)*stage/stages})
				at += g.ticks(time.Second, 4*time.Second)
			}
			writes := at + g.ticks(8*time.Second, 25*time.Second)
			job.Power = append(job.Power, scenario.Step{At: at, Power: full}, scenario.Step{At: writes, Power: reading})
			job.End = start + writes + g.ticks(2*time.Second, 4*time.Second)
			g.add(job)
			start = job.End + g.ticks(200*ms, 2*time.Second)
		}
	}
}

// stragglers is one program whose nodes leave each barrier together, and reach the next at different
// times. A job's nodes all take the same steps, so each group of like nodes is a job here.
func (g *generator) stragglers(nodes []int) {
	round, working, waiting := g.anyScale(time.Second, 8*time.Second), g.watts(2700, usual.Max), g.watts(1500, 1900)
	var barriers []time.Duration
	for at := time.Duration(0); at < g.Duration+2*round; at += g.ticks(round*9/10, round*12/10) {
		barriers = append(barriers, at)
	}
	for part := range slices.Chunk(nodes, 8) {
		job, usualWork := scenario.Job{Nodes: part, Spread: 0.02, Noise: 0.01}, g.ticks(round/2, round*7/10)
		for i, at := range barriers[:len(barriers)-1] {
			done := at + usualWork + g.ticks(0, round/10)
			if g.chance(0.1) {
				done = barriers[i+1] - tick // the others wait for this one
			}
			job.Power = append(job.Power, scenario.Step{At: at, Power: working}, scenario.Step{At: done, Power: waiting})
		}
		g.add(job)
	}
}

// tiers has all three priorities at once, and too few watts for the lowest or for the lower two.
func (g *generator) tiers() {
	for i, part := range slices.Collect(slices.Chunk(numbers(1, shapeNodes), pick(g, 16, 32))) {
		job := g.irregular(part)
		job.Priority = []power.Priority{power.High, power.Normal, power.Low}[(i+i/3)%3]
		g.add(job)
	}
	g.capAt(45, 90)
}

// midSized fills the machine with jobs of one priority, under a cap that capAt draws.
func (g *generator) midSized(least, most power.Watts) {
	for left := numbers(1, shapeNodes); len(left) > 0; {
		size := min(6+g.rng.IntN(20), len(left))
		g.add(g.irregular(left[:size]))
		left = left[size:]
	}
	g.capAt(least, most)
}

// irregular returns a job that goes among a few levels, in no fixed order and for no fixed time.
func (g *generator) irregular(nodes []int) scenario.Job {
	job := scenario.Job{Nodes: nodes, Spread: pick(g, 0.01, 0.04), Noise: pick(g, 0.005, 0.02, 0.04), Skew: g.skew()}
	levels, phase := []power.Watts{g.watts(1300, 1900), g.watts(1800, 2600), g.watts(2300, usual.Max)}, g.anyScale(time.Second, 20*time.Second)
	for at := time.Duration(0); at < g.Duration; at += g.anyScale(phase/4, 3*phase) {
		job.Power = append(job.Power, scenario.Step{At: at, Power: pick(g, levels...)})
	}
	return job
}

// capAt draws a cap whose headroom is between two percentages of the mean demand above the floors.
func (g *generator) capAt(least, most power.Watts) {
	floors := g.Machine.FirstFloors()
	g.Machine.Cap = floors + power.Watts(g.MeanAboveFloors())*g.watts(least, most)/100
}
