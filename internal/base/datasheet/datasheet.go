// Package datasheet describes a node's power hardware: what it can be set to, how
// slowly it obeys, and how well it measures.
package datasheet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/power"
)

// The slowest hardware that the lease terms leave time for. A slower device has no timer, so its settings have no deadline.
const (
	MaxWrite  = 500 * time.Millisecond
	MaxSettle = 2 * time.Second
	MaxSample = time.Second
	MaxWindow = time.Second
)

// The slowest device of all.
const (
	maxUntimedWrite = 10 * time.Second
	maxUntimedDelay = time.Minute // for each of settle, sample and window
)

// maxWritesPerMin is a write every millisecond, which is no budget at all.
const maxWritesPerMin = 60_000

// MinSample bounds how often a sensor wakes its agent.
const MinSample = time.Millisecond

// maxFraction bounds a sensor's error and its bias. Beyond it a reading says nothing.
const maxFraction = 0.5

// Sheet is all that may be known of a node's hardware.
type Sheet struct {
	Range
	Device

	// Only an operator sets this. No agent reports it.
	Hold Hold `cbor:",omitempty" json:",omitempty" format:"4"`
	// An operator registers the mode that a node should have, and its agent reports the one that it has.
	Mode Mode `cbor:",omitempty" json:",omitempty" format:"4"`
	// Only an agent sets this. It simulates because nobody gave it a mode, so it may be running on a real machine that nothing caps.
	Untold bool `cbor:",omitempty" json:",omitempty" format:"6"`
	// Only a guard sets this. It runs in a pod, so after a reboot other pods may run before it does.
	Ungated bool `cbor:",omitempty" json:",omitempty" format:"7"`
	// Only a guard sets this. It is how far above Max the machine may draw under limits that no guard wrote.
	Boost power.Watts `cbor:",omitempty" json:",omitempty" format:"7"`
}

// Hardware is one machine's device, as its agent describes it.
type Hardware struct {
	// ID tells two machines apart that run under one name. It is not 0. It outlives the
	// agent, but may change when the machine boots.
	ID uint64
	Sheet
}

// Described returns what the agent of a machine with this sheet reports.
func (s Sheet) Described(id uint64) Hardware {
	return Hardware{id, Sheet{Range: s.Range, Device: Device{Timing: s.Timing, Sensor: s.Sensor}, Mode: s.Mode}}
}

// Key returns a short name for the description, which is never 0.
func (h Hardware) Key() uint32 {
	described := struct {
		ID uint64
		Range
		Timing
		Sensor
	}{h.ID, h.Range, h.Timing, h.Sensor}
	fields, _ := binary.Append(nil, binary.BigEndian, described) // every field has a fixed size
	if h.Mode != Simulate {                                      // Older versions know no modes, so they never serve such a machine.
		fields = append(fields, byte(h.Mode))
	}
	return max(crc32.ChecksumIEEE(fields), 1)
}

// Range is the settings that the hardware takes.
type Range struct{ Min, Max power.Watts }

// Span returns the width of the range.
func (r Range) Span() power.Watts { return r.Max - r.Min }

// Check returns why no hardware can have this range, or nil.
func (r Range) Check() error {
	if r.Min <= 0 || r.Max <= r.Min {
		return errors.New("the lowest setting must be above 0 W and below the highest")
	}
	return nil
}

// Device is a kind of capping hardware, whatever its range.
type Device struct {
	Timing
	Sensor

	// WritesPerMin is how often the setting may change, on average; 0 for no limit. Any one minute may have twice as many.
	// Only an operator sets this. No agent reports it.
	WritesPerMin int `cbor:",omitempty" json:",omitempty" format:"6"`
}

// Timing is in true time, whatever the device's clock does.
type Timing struct {
	Write  time.Duration // the longest that a write takes to land, if it changes the setting or the floor
	Settle time.Duration // the longest that a node goes on drawing a setting that has fallen
	Sample time.Duration // between readings
	Window time.Duration // a reading is the mean draw over this long
}

// HasTimer reports whether the device is quick enough to fall to its floor at a lease's deadline.
func (t Timing) HasTimer() bool {
	return t.Write <= MaxWrite && t.Settle <= MaxSettle && t.Sample <= MaxSample && t.Window <= MaxWindow
}

// Sensor says how far a reading can be believed.
type Sensor struct {
	Error float64 // each reading is off by a fresh fraction of up to this
	Bias  float64 // and by a fixed, unknown fraction of up to this
	Flag  bool    // a reading says whether the node would have drawn more
}

// SeesEveryPeak reports whether the readings can prove that a node was not throttled. A mean with no flag
// hides the peaks that a setting has clipped, and a sensor that is not always looking misses those between its readings.
func (d Device) SeesEveryPeak() bool { return d.Flag && d.Window >= d.Sample }

// ReadsExactly reports whether a reading is the very draw at its instant.
func (d Device) ReadsExactly() bool { return d.Window == 0 && d.Error == 0 && d.Bias == 0 }

// Ideal obeys at once and measures exactly. It is the default.
var Ideal = Device{Timing: Timing{Sample: 50 * time.Millisecond}, Sensor: Sensor{Flag: true}}

var named = map[string]Device{
	"ideal": Ideal,
	"inband": {
		Timing: Timing{Write: 20 * time.Millisecond, Settle: 100 * time.Millisecond, Sample: 100 * time.Millisecond, Window: 100 * time.Millisecond},
		Sensor: Sensor{Error: 0.01, Bias: 0.002},
	},
	"bmc": {
		Timing: Timing{Write: 500 * time.Millisecond, Settle: time.Second, Sample: time.Second, Window: time.Second},
		Sensor: Sensor{Error: 0.005, Bias: 0.01},
	},
	"gpu": {
		Timing: Timing{Write: 120 * time.Millisecond, Settle: time.Second, Sample: 200 * time.Millisecond, Window: time.Second},
		Sensor: Sensor{Error: 0.01, Bias: 0.05},
	},
	"redfish": {
		Timing:       Timing{Write: 2 * time.Second, Settle: 6 * time.Second, Sample: 2 * time.Second, Window: time.Second},
		Sensor:       Sensor{Error: 0.005, Bias: 0.01},
		WritesPerMin: 6,
	},
}

// Slower returns the longer of each of two devices' delays.
func (t Timing) Slower(o Timing) Timing {
	return Timing{Write: max(t.Write, o.Write), Settle: max(t.Settle, o.Settle), Sample: max(t.Sample, o.Sample), Window: max(t.Window, o.Window)}
}

// Names returns the names that Named knows, in order.
func Names() []string { return slices.Sorted(maps.Keys(named)) }

// Named returns the device with that name.
func Named(name string) (Device, error) {
	d, ok := named[name]
	if !ok {
		return d, fmt.Errorf("no device is named %.40q; the names are %s", name, strings.Join(Names(), ", "))
	}
	return d, nil
}

// Name returns the device's name, or "" if it has none.
func (d Device) Name() string {
	for name, known := range named {
		if d == known {
			return name
		}
	}
	return ""
}

// Check returns why the device cannot be served, or nil.
func (d Device) Check() error {
	return d.checkWithin(Timing{maxUntimedWrite, maxUntimedDelay, maxUntimedDelay, maxUntimedDelay})
}

// CheckTimed is Check for a device that must fall at its deadline.
func (d Device) CheckTimed() error {
	return d.checkWithin(Timing{MaxWrite, MaxSettle, MaxSample, MaxWindow})
}

func (d Device) checkWithin(slowest Timing) error {
	if d.WritesPerMin < 0 || d.WritesPerMin > maxWritesPerMin {
		return fmt.Errorf("a device's writes_per_min must be from 0, for no limit, to %d, not %d", maxWritesPerMin, d.WritesPerMin)
	}
	for _, t := range []struct {
		field            string
		value, low, high time.Duration
	}{
		{"write", d.Write, 0, slowest.Write}, {"settle", d.Settle, 0, slowest.Settle},
		{"sample", d.Sample, MinSample, slowest.Sample}, {"window", d.Window, 0, slowest.Window},
	} {
		if t.value < t.low || t.value > t.high {
			return fmt.Errorf("a device's %s must be from %v to %v, not %v", t.field, t.low, t.high, t.value)
		}
	}
	for _, fraction := range []float64{d.Error, d.Bias} {
		if !(fraction >= 0 && fraction <= maxFraction) { // so written, it refuses NaN too
			return fmt.Errorf("a device's error and bias are fractions from 0 to %v, not %v", maxFraction, fraction)
		}
	}
	return nil
}

// Check returns why the hardware cannot be served, or nil.
func (s Sheet) Check() error { return errors.Join(s.Range.Check(), s.Device.Check()) }
