package generate

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

const ms = time.Millisecond

// typicalDay is the jobs of the named days.
func (g *generator) typicalDay() shapes {
	return shapes{
		climate: func(j *scenario.Job) {
			twoPhases(j, 3000, g.ticks(7000*ms, 8000*ms), 1500, 0)
			j.Period, j.Spread, j.Noise = 9130*ms, 0.03, 0.02
		},
		training: func(j *scenario.Job) {
			twoPhases(j, 3050, 2310*ms, 1900, 460*ms)
			j.Spread, j.Noise = 0.02, 0.01
		},
		others: func(j *scenario.Job) {
			g.typicalPower(j)
			g.typicalTraits(j)
		},
	}
}

// twoPhases has a job work and wait in turn.
func twoPhases(j *scenario.Job, working power.Watts, work time.Duration, waiting power.Watts, wait time.Duration) {
	j.Power, j.Period = []scenario.Step{{Power: working}, {At: work, Power: waiting}}, work+wait
}

func (g *generator) typicalPower(j *scenario.Job) {
	busy := g.tens(2750, 3100)
	switch percent := g.rng.IntN(100); {
	case percent < 38:
		j.Power = []scenario.Step{{Power: busy}}
	case percent < 45: // steady too, but bound by memory or I/O
		j.Power = []scenario.Step{{Power: g.tens(1700, 2390)}}
	case percent < 70: // every other phase is lighter
		for phase := range pick(g, 2, 3, 4) {
			step := scenario.Step{At: j.Period, Power: busy}
			if phase%2 == 1 {
				step.Power = g.tens(2000, 2890)
			}
			j.Power, j.Period = append(j.Power, step), j.Period+g.ticks(2000*ms, 8000*ms)
		}
	case percent < 90: // it stops to write checkpoints
		twoPhases(j, busy, g.ticks(6000*ms, 20_000*ms), g.tens(1350, 1690), g.ticks(1000*ms, 3000*ms))
	default: // every node computes, and then every node waits
		twoPhases(j, busy, g.ticks(800*ms, 3000*ms), g.tens(1600, 2090), g.ticks(200*ms, 700*ms))
	}
}

func (g *generator) typicalTraits(j *scenario.Job) {
	j.Spread, j.Noise = pick(g, 0.01, 0.02, 0.03, 0.05), pick(g, 0.005, 0.01, 0.02, 0.02, 0.04)
	j.Unannounced = g.chance(0.1)
	switch percent := g.rng.IntN(100); {
	case j.Unannounced:
	case percent < 15:
		j.Priority = power.High
	case percent < 35:
		j.Priority = power.Low
	}
}

// tens draws a multiple of 10 W from low to high.
func (g *generator) tens(low, high power.Watts) power.Watts { return 10 * g.watts(low/10, high/10) }

// roughen makes the jobs less tidy: a phase is up to a fifth longer or shorter each
// time round, and a job's nodes change phase at different times.
func (g *generator) roughen() {
	for i := range g.Jobs {
		j := &g.Jobs[i]
		if j.Period == 0 {
			continue
		}
		var steps []scenario.Step
		for at := time.Duration(0); at < j.End-j.Start; {
			phase := len(steps) % len(j.Power)
			length := j.Period - j.Power[phase].At
			if phase+1 < len(j.Power) {
				length = j.Power[phase+1].At - j.Power[phase].At
			}
			steps = append(steps, scenario.Step{At: at, Power: j.Power[phase].Power})
			at += g.span(length*4/5, length*6/5).Round(tick)
		}
		j.Power, j.Period, j.Skew = steps, 0, g.skew()
	}
}

// synchronize makes the big jobs synchronous, and four in five of the others.
func (g *generator) synchronize() {
	for i := range g.Jobs {
		if j := &g.Jobs[i]; len(j.Nodes) > g.Machine.Nodes/4 || g.chance(0.8) {
			g.barriers(j)
			j.Wait = scale(j.Wait, g.Machine.Sheet(j.Nodes[0]).Range)
		}
	}
}

// barriers makes a job synchronous, at a pace of its own. The ranges are assumptions, not measurements.
func (g *generator) barriers(j *scenario.Job) {
	j.Skew, j.Sync = 0, pick(g, 60*ms, 110*ms, 250*ms, 600*ms, 1300*ms, 4100*ms)
	j.Wait, j.Curve = pick(g, 1500, 1800, 2200, usual.Max), pick(g, 1, 0.7, 0.5)
}

func (g *generator) skew() time.Duration { return pick(g, 0, 50*ms, 150*ms, 400*ms) }
