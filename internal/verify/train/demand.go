package train

import (
	"cmp"
	"math"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/scenario"
)

// A job's demand is a level with any of five kinds of movement added to it, each on a time scale of its own. That is
// meant to cover what jobs may do, and to resemble no workload that wattlease is scored on.

// movement returns a part of the range to add at a time in seconds. Times must not go back.
type movement func(at float64) float64

// tick is how finely demand is drawn.
const tick = lockstep.Tick

func (d dice) job(m *scenario.Machine, length time.Duration, style style) scenario.Job {
	job := scenario.Job{
		Priority: [...]power.Priority{power.High, power.Normal, power.Normal, power.Normal, power.Low}[d.IntN(5)],
		Noise:    d.sometimes(0.75, 0.004, 0.08) + d.sometimes(0.02, 0.05, 0.2), Spread: d.sometimes(0.6, 0.005, 0.06), Skew: seconds(d.sometimes(0.25, 0.03, 3)),
	}
	// The nodes of some jobs have little in common.
	job.Spread, job.Skew = max(job.Spread, d.sometimes(0.04, 0.1, 0.6)), max(job.Skew, seconds(d.sometimes(0.03, 2, 30)))
	level := d.between(0.02, 1)
	if d.chance(0.5) { // many jobs run at or near the hardware's limit
		level = min(d.between(0.78, 1.06), 1)
	}
	if d.chance(0.04) { // and some hardly draw more than an idle node
		level = d.sometimes(0.6, 0.001, 0.05)
	}
	restless := 1.0
	if style.synchronous {
		d.synchronize(&job, m)
	}
	if style.parallel {
		job.Noise, job.Spread, job.Skew = max(d.sometimes(0.85, 0.002, 0.04), d.sometimes(0.3, 0.04, 0.12)), max(d.sometimes(0.75, 0.015, 0.12), d.sometimes(0.1, 0.1, 0.3)), seconds(d.sometimes(0.2, 0.02, 0.5))
		level, restless = min(max(level, d.between(0.15, 0.6)), d.between(0.7, 1.1)), 0.4
	}
	var movements []movement
	kinds := dice{rand.New(rand.NewPCG(cmp.Or(style.movements, d.Uint64()), 0))}
	for _, kind := range []struct {
		chance float64
		draw   func(level float64) movement
	}{{0.45, d.cycle}, {0.02, d.cycle}, {0.07, func(level float64) movement { return d.blur(level, m.Device.Window) }}, {0.14 * restless, d.walk}, {0.15, d.trend}, {0.16 * restless, d.jumps}} {
		if kinds.chance(kind.chance) {
			movements = append(movements, kind.draw(level))
		}
	}
	for at := time.Duration(0); at < length; at += tick {
		part := level
		for _, move := range movements {
			part += move(at.Seconds())
		}
		watts := m.Min + power.Watts(min(max(part, 0), 1)*float64(m.Max-m.Min))
		if at == 0 || watts != job.Power[len(job.Power)-1].Power {
			job.Power = append(job.Power, scenario.Step{At: at, Power: watts})
		}
	}
	return job
}

// synchronize makes a job's nodes wait for each other.
func (d dice) synchronize(job *scenario.Job, m *scenario.Machine) {
	job.Sync, job.Curve = seconds(d.anyScale(0.05, 8)), min(d.between(0.4, 1.2), 1)
	if d.chance(0.8) { // the others spin while they wait
		job.Wait = m.Idle + power.Watts(d.between(0.03, 0.75)*float64(m.Max-m.Idle))
	}
}

// cycle goes round a few phases, whose lengths may vary and whose edges may be slopes.
func (d dice) cycle(level float64) movement {
	type phase struct{ offset, length, slope float64 }
	period, jitter := d.anyScale(0.07, 40), d.sometimes(0.4, 0.03, 0.7)
	if d.chance(0.4) { // more jobs swing slowly than quickly
		period = d.anyScale(1, 60)
	}
	phases := make([]phase, [...]int{2, 2, 2, 2, 3, 4}[d.IntN(6)])
	sloped := d.chance(0.25)
	for i := range phases {
		p := &phases[i]
		p.length = period * d.between(0.5, 0.92)
		if i > 0 {
			p.length = (period - phases[0].length) * d.anyScale(0.5, 2)
			if p.offset = -level * d.between(0.15, 1); level < 0.5 && d.chance(0.7) {
				p.offset = (1 - level) * d.between(0.15, 1)
			}
		}
		if sloped && d.chance(0.7) {
			p.slope = min(d.between(0.1, 1.5), 1) // the part of the phase in which it reaches its level
		}
	}
	grain, i, began, length := d.grain(), 0, 0.0, phases[0].length
	if d.chance(0.3) {
		began = -length * d.Float64()
	}
	return func(at float64) float64 {
		for at >= began+length {
			i, began = (i+1)%len(phases), began+length
			length = phases[i].length * math.Exp(jitter*d.between(-1, 1))
		}
		p, from := phases[i], phases[(i+len(phases)-1)%len(phases)].offset
		if p.slope == 0 {
			return p.offset
		}
		return from + (p.offset-from)*min(math.Ceil((at-began)/grain)*grain/(p.slope*length), 1)
	}
}

// blur swings so fast that a sensor with that window reads it as steady.
func (d dice) blur(level float64, window time.Duration) movement {
	period := math.Round(max(window.Seconds()/float64(1+d.IntN(5)), d.between(0.02, 0.06)) / tick.Seconds())
	work, depth := min(math.Round(period*d.between(0.45, 0.9)), period-1), level*d.between(0.2, 1)
	return func(at float64) float64 {
		if math.Mod(math.Round(at/tick.Seconds()), period) < work {
			return 0
		}
		return -depth
	}
}

// grain returns the time between the small steps of a gradual change.
func (d dice) grain() float64 { return d.anyScale(0.08, 2.5) }

// walk strays by chance, may keep its direction for a while, and is drawn back.
func (d dice) walk(level float64) movement {
	grain, stride, pull, momentum := d.grain(), d.anyScale(0.008, 0.2), d.sometimes(0.7, 0.01, 0.5), d.sometimes(0.4, 0.3, 0.8)
	var offset, speed, next float64
	return func(at float64) float64 {
		for ; at >= next; next += grain {
			speed = momentum*speed + stride*math.Sqrt(grain)*d.NormFloat64()
			offset = min(max(offset*(1-pull*grain/2)+speed, -level), 1-level)
		}
		return offset
	}
}

func (d dice) trend(level float64) movement {
	grain, rate := d.grain(), d.anyScale(0.0005, 0.04)
	if d.chance(level) {
		rate = -rate
	}
	return func(at float64) float64 { return rate * math.Floor(at/grain) * grain }
}

// jumps go to a new level, near or far, with no rhythm.
func (d dice) jumps(level float64) movement {
	gap, reach := d.anyScale(2, 60), min(d.anyScale(0.03, 3), 1)
	offset, next := 0.0, gap*d.ExpFloat64()
	return func(at float64) float64 {
		for ; at >= next; next += gap * d.ExpFloat64() {
			offset += reach * (d.Float64() - level - offset)
		}
		return offset
	}
}
