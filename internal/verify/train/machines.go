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

// device returns one of a class: as often a named one as any other within the limits.
func (d dice) device(class int) datasheet.Device {
	for _, name := range datasheet.Names() {
		if named, _ := datasheet.Named(name); estimate.ClassOf(named.Timing) == class && d.chance(0.55) {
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

// machine returns a scenario for one enclave, whose groups of nodes each run one job after another.
// watched are the nodes to learn from: a few of each group, since its nodes show much the same.
func (d dice) machine(class int) (s *scenario.Scenario, watched []int) {
	s = &scenario.Scenario{Name: "training", Duration: seconds(d.anyScale(35, 110)), Machine: scenario.NewMachine(scenario.MinEnclave, 0)}
	m := &s.Machine
	m.Device, m.Roots, m.Managers, m.NodesPerProcess = d.device(class), 1, 1, [...]int{1, 4, 8, 8}[d.IntN(4)]
	if d.chance(0.25) {
		m.Min = power.Watts(d.between(0.15, 0.6) * float64(m.Max))
	}
	m.Idle = m.Min + power.Watts(d.sometimes(0.2, 0.01, 0.2)*float64(m.Max-m.Min))
	site, nodes := d.style(), 0
	uniform := d.chance(0.5)
	for groups := 0; nodes < scenario.MinEnclave || groups < 6; groups++ {
		style := site
		if !uniform {
			style = d.style()
			style.gap = site.gap
		}
		var group []int
		for range int(min(max(style.nodes*d.anyScale(0.5, 2), 1), 48)) {
			nodes++
			group = append(group, nodes)
		}
		for _, i := range d.Perm(len(group))[:1+len(group)/12] {
			if len(watched) < 24 {
				watched = append(watched, group[i])
			}
		}
		d.queue(s, group, style)
	}
	m.Nodes = nodes
	d.limit(s)
	if d.chance(0.15) { // a successor knows nothing of the jobs that it finds
		m.Managers = 2
		s.Events = append(s.Events, scenario.Event{At: s.Duration * 2 / 3, Do: scenario.Kill, Target: []scenario.Target{{Kind: scenario.TargetEnclaveManager, Enclave: "e001"}}})
	}
	return s, watched
}

// style is what the jobs of a group have in common, and may have with all those of a machine.
type style struct {
	nodes, length, gap float64
	variety            float64 // the factor by which lengths and gaps may differ from the usual
	unannounced        float64 // the part of the jobs that the scheduler does not tell of
	alike              bool    // each is the same as the one before, as in an array
	movements          uint64  // decides which kinds of movement its jobs have; 0 leaves that to each
}

func (d dice) style() style {
	s := style{nodes: d.anyScale(0.6, 40), length: d.anyScale(2, 500), gap: d.anyScale(0.1, 3), alike: d.chance(0.35)}
	if s.variety = d.between(1.5, 4); d.chance(0.2) { // a stream of small tasks, or a log that is played quickly
		s.length, s.gap, s.variety = d.anyScale(0.15, 3), d.anyScale(0.05, 6), d.between(2, 8)
	}
	s.unannounced = [...]float64{0, 0, 0, 0.1, 0.1, 0.25, 0.25, 1}[d.IntN(8)]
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
		job := dice{rand.New(rand.NewPCG(seed, 0))}.job(&s.Machine, end-start, style.movements)
		job.ID, job.Nodes, job.Start, job.End, job.Unannounced = fmt.Sprint("j", len(s.Jobs)), group, start, end, d.chance(style.unannounced)
		s.Jobs = append(s.Jobs, job)
		start = end + seconds(style.gap*d.anyScale(1/style.variety, style.variety)+d.sometimes(min(0.1, style.length/30), 2, 60))
	}
}

// limit sets a cap that mostly binds, and may change it once.
func (d dice) limit(s *scenario.Scenario) {
	m := &s.Machine
	var above float64 // the mean demand above the floors
	const instants = 50
	for _, trace := range s.Traces(1, m.Nodes) {
		for i := range instants {
			above += float64(trace.Demand(s.Duration*time.Duration(i)/instants)-m.Min) / instants
		}
	}
	draw := func() power.Watts {
		covered := d.between(0.65, 1.05)
		if d.chance(0.15) {
			covered = d.anyScale(0.1, 2.5)
		}
		return min(power.Watts(m.Nodes)*(m.Min+20)+power.Watts(above*covered), power.Watts(m.Nodes)*m.Max)
	}
	m.Cap = draw()
	if d.chance(0.3) {
		s.Events = append(s.Events, scenario.Event{At: s.Duration / 2, Do: scenario.SetCap, Cap: draw()})
	}
}
