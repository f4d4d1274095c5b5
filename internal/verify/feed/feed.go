// Package feed is a scenario's meter, as the lab and the simulator play it. It does no I/O and reads no clock.
package feed

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/meter"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// Name is that of the meter's load.
const Name = "feed"

// Terms returns what an operator would tell the reader of a machine's meter.
func Terms(m *scenario.Machine) meter.Terms {
	var variance, most float64
	for node := 1; node <= m.Nodes; node++ {
		sheet := m.Sheet(node)
		size := float64(sheet.Max)
		variance, most = variance+size*size*(sheet.Bias*sheet.Bias+sheet.Error*sheet.Error)/3, most+size
	}
	const deviations = 4 // each node's bias is drawn apart, so their sum is off by far less than one of them
	return meter.Terms{
		Name: Name, IncludesNodes: true, Sample: m.Meter.Sample, Late: m.Meter.Late, Error: m.Meter.Error,
		OtherMost: m.Meter.OtherMost, OtherRise: m.Meter.OtherRise, NodeError: deviations * math.Sqrt(variance) / most,
	}
}

// Settling returns how long time zero waits after the first reading. That lowers the ceiling, and idle nodes have had the watts above it.
func Settling(m *scenario.Machine) time.Duration {
	return audit.LoweringTime(m.Slowest()) + m.Slowest().Settle
}

// Build is how a meter differs from one that gives the mean of each sample once. The reader is told none of it.
type Build struct {
	Mean       time.Duration // each reading is the mean over this long, if that is less than the sample, as it may be for a Server
	PerMean    int           // how many readings it makes in the time of one mean, if that slides
	Resolution float64       // readings are whole multiples of so many watts
}

// Meter holds the feed's mean in a register, as a 32-bit float of watts.
type Meter struct {
	Build
	Gain float64 // what it reads for each watt, but for its error

	sheet  *scenario.Meter
	random *rand.Rand

	began, last clock.Time // of the present step of the mean, and of the last draw in it
	joules      float64
	steps       []float64 // the joules of the last steps
	coming      []reading // the oldest first
	shown       uint32
	faults      []*scenario.MeterFaultKind // the newest decides
}

type reading struct {
	readable clock.Time
	watts    float32
}

// New returns a meter that is switched on now, and shows zero until its first reading.
func New(sheet *scenario.Meter, seed uint64, now clock.Time) *Meter {
	return &Meter{Gain: 1, sheet: sheet, random: rand.New(rand.NewPCG(seed, 0)), began: now, last: now}
}

// Add takes the nodes' draw since the last call. The scenario's time is negative before time zero.
func (m *Meter) Add(now clock.Time, at time.Duration, nodes power.Watts) {
	watts, perMean := m.Gain*float64(nodes+m.sheet.OtherAt(at)), max(m.PerMean, 1)
	step := cmp.Or(m.Mean, m.sheet.Sample) / time.Duration(perMean)
	for m.last < now {
		end := m.began.Add(step)
		until := min(now, end)
		m.joules, m.last = m.joules+watts*until.Sub(m.last).Seconds(), until
		if until == end {
			m.steps, m.began, m.joules = append(m.steps[max(len(m.steps)+1-perMean, 0):], m.joules), end, 0
			m.coming = append(m.coming, reading{end.Add(m.sheet.Late), m.measure(step)})
		}
	}
	m.show(now)
}

// measure returns a reading of the last steps.
func (m *Meter) measure(step time.Duration) float32 {
	var watts float64
	for _, joules := range m.steps {
		watts += joules / step.Seconds() / float64(len(m.steps))
	}
	if m.Resolution != 0 { // the rounding is all of its error
		return float32(m.Resolution * math.Round(watts/m.Resolution))
	}
	return float32(watts * (1 + m.sheet.Error*(2*m.random.Float64()-1)))
}

func (m *Meter) show(now clock.Time) {
	for ; len(m.coming) > 0 && m.coming[0].readable <= now; m.coming = m.coming[1:] {
		if !slices.ContainsFunc(m.faults, func(f *scenario.MeterFaultKind) bool { return *f == scenario.MeterFrozen }) {
			m.shown = math.Float32bits(m.coming[0].watts)
		}
	}
}

// Fail begins a fault, and returns what ends it.
func (m *Meter) Fail(kind scenario.MeterFaultKind) (lift func()) {
	m.faults = append(m.faults, &kind)
	return func() {
		m.faults = slices.DeleteFunc(m.faults, func(f *scenario.MeterFaultKind) bool { return f == &kind })
	}
}

// Hang makes the meter take one more reading, which nobody sees, and fall silent. After wake it answers with that reading, until it is mended.
func (m *Meter) Hang() (wake, mend func()) {
	if len(m.coming) > 0 {
		m.shown = math.Float32bits(m.coming[0].watts)
	}
	mend = m.Fail(scenario.MeterFrozen)
	return m.Fail(scenario.MeterSilent), mend
}

func (m *Meter) fault() scenario.MeterFaultKind {
	if len(m.faults) == 0 {
		return ""
	}
	return *m.faults[len(m.faults)-1]
}

// Poll returns what a reader gets of the register, or nil for no answer.
func (m *Meter) Poll(now clock.Time) []meter.Value {
	if bits, answers := m.Register(now); answers {
		return []meter.Value{{Watts: float64(math.Float32frombits(bits))}}
	}
	return nil
}

// Register returns the bits that a poll gets, and false if it gets no answer.
func (m *Meter) Register(now clock.Time) (bits uint32, answers bool) {
	switch m.show(now); m.fault() {
	case scenario.MeterZero:
		return 0, true
	case scenario.MeterGarbage:
		return m.random.Uint32(), true
	default:
		return m.shown, m.fault() != scenario.MeterSilent
	}
}
