package generate

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Every shape has the same small machine, so that hundreds of them can be scored in minutes.
const (
	shapeNodes  = 256
	shapeLength = 60 * time.Second

	curveStep = 500 * ms // between the steps of a demand that changes all the time
)

// A shape is one plain kind of demand. A seed draws its depths, periods, sizes and priorities.
// It adds its jobs to the machine, and sets the cap.
type shape func(g *generator)

var shapes = map[string]shape{
	// These swing faster than any sensor's window, about once a second, and in long phases.
	"shimmer":  besideHungry(func(g *generator, nodes []int) { g.swings(nodes, 50*ms, 150*ms, 0) }),
	"training": besideHungry(func(g *generator, nodes []int) { g.swings(nodes, 400*ms, 2500*ms, 0) }),
	"checkpoints": besideHungry(func(g *generator, nodes []int) {
		g.swings(nodes, 8*time.Second, 25*time.Second, 3*time.Second)
	}),
	"drift":    besideHungry((*generator).drifts),
	"sawtooth": besideHungry((*generator).sawteeth),
	"wander":   besideHungry((*generator).wanderers),
	"arrays":   besideHungry((*generator).arrays),
	"loners":   besideHungry((*generator).loners),
	"noisy": besideHungry(func(g *generator, nodes []int) {
		g.add(scenario.Job{Nodes: nodes, Power: flat(g.watts(1350, 2600)), Noise: pick(g, 0.04, 0.08, 0.1), Spread: 0.03})
	}),
	// It is flat, but for one change that a sensor can hardly see.
	"calm": besideHungry(func(g *generator, nodes []int) {
		level := g.watts(1800, 2800)
		change := scenario.Step{At: g.ticks(15*time.Second, 30*time.Second), Power: g.watts(level*97/100, level*103/100)}
		g.add(scenario.Job{Nodes: nodes, Power: append(flat(level), change)})
	}),
	// A few of its idle nodes start work unannounced.
	"idle": besideHungry(func(g *generator, nodes []int) {
		g.add(scenario.Job{Nodes: nodes[:8], Start: g.ticks(10*time.Second, 30*time.Second), Power: flat(g.watts(2400, usual.Max)), Unannounced: true})
	}),
}

// Shapes returns, in order, the names of the shapes that a controller may be tuned on.
func Shapes() []string { return slices.Sorted(maps.Keys(shapes)) }

// Shape draws one of Shapes or of HeldOutShapes. The device, which is ideal by default, changes nothing else.
func Shape(name string, seed uint64, device string) (*scenario.Scenario, error) {
	draw := shapes[name]
	if draw == nil {
		draw = heldOutShapes[name]
	}
	if draw == nil {
		return nil, fmt.Errorf("no shape is named %.40q; the names are %s", name, strings.Join(append(Shapes(), HeldOutShapes()...), ", "))
	}
	hardware, err := datasheet.Parse(cmp.Or(device, "ideal"))
	if err != nil {
		return nil, err
	}
	title := fmt.Sprintf("%s-%s-%d", name, cmp.Or(hardware.Name(), "other"), seed)
	g := newGenerator(title, shapeLength, seed, uint64(crc32.ChecksumIEEE([]byte(name))))
	g.Machine = scenario.NewMachine(shapeNodes, 0)
	g.Machine.EnclaveSize, g.Machine.NodesPerProcess, g.Machine.Device = scenario.MinEnclave, 8, hardware
	draw(g)
	return &g.Scenario, nil
}

// Device draws any device within the limits of a data sheet. Each figure is as often in the lowest
// quarter of its range as above it, and is sometimes at one end.
func Device(seed uint64) datasheet.Device {
	rng := rand.New(rand.NewPCG(seed, 0))
	part := func() float64 { return math.Pow(min(max(1.3*rng.Float64()-0.15, 0), 1), 2) }
	delay := func(most time.Duration) time.Duration { return time.Duration(part() * float64(most)).Round(5 * ms) }
	fraction := func() float64 { return math.Round(part()*datasheet.MaxFraction*1000) / 1000 }
	return datasheet.Device{
		Timing: datasheet.Timing{
			Write: delay(datasheet.MaxWrite), Settle: delay(datasheet.MaxSettle),
			Sample: max(delay(datasheet.MaxSample), 2*tick), Window: delay(datasheet.MaxWindow),
		},
		Sensor: datasheet.Sensor{Error: fraction(), Bias: fraction(), Flag: rng.IntN(3) == 0},
	}
}

// besideHungry draws jobs on the machine's first nodes, and on the rest one that wants more than is left.
func besideHungry(draw func(g *generator, nodes []int)) shape {
	return func(g *generator) {
		count := pick(g, 96, 128, 192)
		draw(g, numbers(1, count))
		rest := power.Watts(shapeNodes - count)
		g.Machine.Cap = g.Machine.FirstFloors() + power.Watts(g.MeanAboveFloors()) + g.watts(rest*usual.Span()/4, rest*usual.Span()*6/10)
		hungry := scenario.Job{ID: "hungry", Nodes: numbers(count+1, int(rest)), Power: flat(usual.Max)}
		if g.chance(0.7) {
			hungry.Priority = power.Low
		}
		g.add(hungry)
	}
}

// add names a job, and keeps it within the run and within the nodes' range.
func (g *generator) add(job scenario.Job) {
	job.ID, job.End = cmp.Or(job.ID, fmt.Sprint("j", len(g.Jobs))), min(cmp.Or(job.End, g.Duration), g.Duration)
	for i := range job.Power {
		job.Power[i].Power = min(max(job.Power[i].Power, usual.Min), usual.Max)
	}
	g.Jobs = append(g.Jobs, job)
}

func flat(level power.Watts) []scenario.Step { return []scenario.Step{{Power: level}} }

// curve asks for a level at each curveStep of the run, in order.
func (g *generator) curve(level func(at time.Duration) power.Watts) (steps []scenario.Step) {
	for at := time.Duration(0); at < g.Duration; at += curveStep {
		steps = append(steps, scenario.Step{At: at, Power: level(at)})
	}
	return steps
}

// parts divides nodes among one job or several.
func (g *generator) parts(nodes []int) [][]int {
	return slices.Collect(slices.Chunk(nodes, len(nodes)/pick(g, 1, 1, 2, 8)))
}

// anyScale draws a time whose logarithm is uniform.
func (g *generator) anyScale(shortest, longest time.Duration) time.Duration {
	return time.Duration(float64(shortest) * math.Pow(float64(longest)/float64(shortest), g.rng.Float64())).Round(tick)
}

// swings has jobs compute, and then wait, with a period of their own.
func (g *generator) swings(nodes []int, shortest, longest, skew time.Duration) {
	for _, part := range g.parts(nodes) {
		job, period := scenario.Job{Nodes: part, Noise: 0.01, Skew: g.ticks(0, skew)}, g.anyScale(shortest, longest)
		work := g.span(period*55/100, period*85/100).Round(tick)
		twoPhases(&job, g.watts(2800, usual.Max), work, g.watts(1400, 2200), period-work)
		g.add(job)
	}
}

// drifts rise or fall slowly, as a factorisation does.
func (g *generator) drifts(nodes []int) {
	for _, part := range g.parts(nodes) {
		start, perSecond := g.watts(1350, 1600), pick(g, 2.0, 5, 10, 25)
		if g.chance(0.5) {
			start, perSecond = g.watts(2800, usual.Max), -perSecond
		}
		level := func(at time.Duration) power.Watts { return start + power.Watts(perSecond*at.Seconds()) }
		g.add(scenario.Job{Nodes: part, Power: g.curve(level), Noise: pick(g, 0, 0.01)})
	}
}

func (g *generator) sawteeth(nodes []int) {
	for _, part := range g.parts(nodes) {
		period, low := g.span(4*time.Second, 20*time.Second), g.watts(1400, 2200)
		g.add(scenario.Job{Nodes: part, Power: g.curve(func(at time.Duration) power.Watts {
			return low + (3000-low)*power.Watts(at%period)/power.Watts(period)
		})})
	}
}

// wanderers take a random walk, as under a stream of queries.
func (g *generator) wanderers(nodes []int) {
	for _, part := range g.parts(nodes) {
		level, stride := g.watts(1800, 2700), pick(g, 30.0, 80, 200)
		g.add(scenario.Job{Nodes: part, Noise: 0.02, Power: g.curve(func(time.Duration) power.Watts {
			level = min(max(level+power.Watts(stride*g.rng.NormFloat64()), 1300), usual.Max)
			return level
		})})
	}
}

// arrays are a stream of short, light jobs.
func (g *generator) arrays(nodes []int) {
	length, level := g.ticks(4*time.Second, 20*time.Second), g.watts(1300, 2000)
	for part := range slices.Chunk(nodes, pick(g, 1, 4, 8)) {
		for start, end := time.Duration(0), g.ticks(time.Second, length); start < g.Duration-time.Second; {
			g.add(scenario.Job{Nodes: part, Start: start, End: end, Power: flat(level), Noise: 0.01})
			start = end + g.ticks(100*ms, time.Second)
			end = start + g.ticks(length*4/5, length*6/5)
		}
	}
}

// loners are jobs of one node, each of which changes level by itself.
func (g *generator) loners(nodes []int) {
	for part := range slices.Chunk(nodes, 1) {
		job := scenario.Job{Nodes: part, Noise: 0.01}
		for at := time.Duration(0); at < g.Duration; at += g.ticks(4*time.Second, 12*time.Second) {
			job.Power = append(job.Power, scenario.Step{At: at, Power: g.watts(1500, 3000)})
		}
		g.add(job)
	}
}
