// Package feed is a scenario's meter, as the lab and the simulator play it. It does no I/O and reads no clock.
package feed

import (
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

// Meter holds the feed's mean in a register, as a 32-bit float of watts.
type Meter struct {
	sheet  *scenario.Meter
	random *rand.Rand

	began, last clock.Time // of the present mean, and of the last draw in it
	joules      float64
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
	return &Meter{sheet: sheet, random: rand.New(rand.NewPCG(seed, 0)), began: now, last: now}
}

// Add takes the nodes' draw since the last call. The scenario's time is negative before time zero.
func (m *Meter) Add(now clock.Time, at time.Duration, nodes power.Watts) {
	watts := float64(nodes + m.sheet.OtherAt(at))
	for m.last < now {
		end := m.began.Add(m.sheet.Sample)
		until := min(now, end)
		m.joules, m.last = m.joules+watts*until.Sub(m.last).Seconds(), until
		if until == end {
			mean := m.joules / m.sheet.Sample.Seconds() * (1 + m.sheet.Error*(2*m.random.Float64()-1))
			m.coming, m.began, m.joules = append(m.coming, reading{end.Add(m.sheet.Late), float32(mean)}), end, 0
		}
	}
	m.show(now)
}

func (m *Meter) show(now clock.Time) {
	for ; len(m.coming) > 0 && m.coming[0].readable <= now; m.coming = m.coming[1:] {
		if m.fault() != scenario.MeterFrozen {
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

func (m *Meter) fault() scenario.MeterFaultKind {
	if len(m.faults) == 0 {
		return ""
	}
	return *m.faults[len(m.faults)-1]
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
