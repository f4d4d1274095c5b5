package scenario

import (
	"slices"
	"sort"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/power"
)

// RiseWithin is the time that Meter.OtherRise is given for.
const RiseWithin = 20 * time.Second

// Meter measures the feed: the nodes' draw plus other loads, which nothing controls. The cap applies to that.
type Meter struct {
	Sample    time.Duration // a reading is the mean over this long
	Late      time.Duration // and can be read this long after that ended
	Error     float64       // it is off by a fresh fraction of up to this
	OtherMost power.Watts
	OtherRise power.Watts
	Other     []Step // the cluster is not told these
}

// MeterFaultKind is the way in which a meter fails.
type MeterFaultKind string

// The kinds.
const (
	MeterSilent  MeterFaultKind = "silent"
	MeterFrozen  MeterFaultKind = "frozen" // the last reading repeats
	MeterZero    MeterFaultKind = "zero"
	MeterGarbage MeterFaultKind = "garbage" // random bits
)

// Reader is the target that stands for the meter's reader.
const Reader = "reader"

// OtherAt returns the other loads at a time. Before time zero they stand at their first step.
func (m *Meter) OtherAt(at time.Duration) power.Watts {
	return m.Other[max(sort.Search(len(m.Other), func(i int) bool { return m.Other[i].At > at })-1, 0)].Power
}

// OtherMost returns the most that other loads take of the cap.
func (m *Machine) OtherMost() power.Watts {
	if m.Meter == nil {
		return 0
	}
	return m.Meter.OtherMost
}

// HitsReader reports whether the event is a fault of the meter's reader. Once parsed, such an event has no other target.
func (e *Event) HitsReader() bool { return slices.ContainsFunc(e.Target, Target.isReader) }

func (t Target) isReader() bool { return t.Kind == TargetReader }

// apartFromReader splits a fault of the reader and of others in two.
func apartFromReader(e Event) []Event {
	others, reader := e, e
	others.Target, reader.Target = slices.DeleteFunc(slices.Clone(e.Target), Target.isReader), []Target{{Kind: TargetReader}}
	if !e.HitsReader() || len(others.Target) == 0 {
		return []Event{e}
	}
	if reader.Disk != "" {
		reader.Disk = DiskKept
	}
	return []Event{others, reader}
}

func (m *Meter) fields() []field {
	return []field{
		{"sample", &m.Sample, required},
		{"late", &m.Late, defaulted},
		{"error", &m.Error, defaulted},
		{"other_most", &m.OtherMost, required},
		{"other_rise", (*demand)(&m.OtherRise), required},
		{"other", &m.Other, required},
	}
}

func (p *parser) meter(node *yaml.Node) *Meter {
	var meter Meter
	m := p.mapping(node, "meter")
	m.read(meter.fields())
	m.require(100*time.Millisecond <= meter.Sample && meter.Sample <= time.Minute, "sample", "must be from 100ms to 1m, not %v", meter.Sample)
	m.require(meter.Late <= time.Minute, "late", "must be at most 1m, not %v", meter.Late)
	m.require(0 <= meter.Error && meter.Error <= 0.2, "error", "must be a fraction from 0 to 0.2, not %v", meter.Error)
	m.require(meter.OtherRise <= meter.OtherMost, "other_rise", "%v is above other_most", meter.OtherRise)
	for i, step := range meter.Other {
		m.require(step.Power <= meter.OtherMost, "other", "is %v at %v, which is above other_most", step.Power, step.At)
		for j := i - 1; j >= 0 && meter.Other[j+1].At > step.At-RiseWithin && p.err == nil; j-- {
			rise := step.Power - meter.Other[j].Power
			m.require(rise <= meter.OtherRise, "other", "rises by %v in the %v up to %v, which is more than other_rise", rise, RiseWithin, step.At)
		}
	}
	return &meter
}

// checkMeterEvent refuses what needs a meter that the machine lacks, and what cannot be done to a reader.
func (m *mapping) checkMeterEvent(e *Event) {
	m.require(e.Do != MeterFault || m.s.Machine.Meter != nil, "fault", "the machine has no meter")
	m.require(!slices.ContainsFunc(e.From, Target.isReader), "from", "the reader can only be killed or paused")
	if e.HitsReader() {
		m.require(e.Do == Kill || e.Do == Pause, "target", "the reader can only be killed or paused")
	}
}

// Wavers reports whether the readings change while the feed stands still. If not, a reader takes an idle machine's meter for frozen.
func (m *Meter) Wavers() bool { return m.Error > 1e-5 }

// WarmUp returns a time within which a reader that starts must have a reading that it believes.
func (m *Meter) WarmUp() time.Duration { return 30*time.Second + m.Late + 5*m.Sample }
