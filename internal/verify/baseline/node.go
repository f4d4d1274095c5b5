package baseline

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/verify/record"
)

// forEver is the deadline of every setting: these controllers have no leases.
const forEver = clock.Time(math.MaxInt64 / 4)

// node is a device, and all that a controller knows of it. Times count from time zero.
type node struct {
	sheet  datasheet.Sheet
	device model.Device
	rows   *[]record.Row

	floor  power.Watts
	class  power.Priority
	peaks  []power.Watts // the highest guess at its want in each recent poll's time, newest last
	sensed time.Duration // since the last poll, of its newest sample
	want   power.Watts
	target power.Watts // its share at the last poll
	asked  power.Watts // in the last write
	held   power.Watts // the most that it may draw with no further write

	changes []clock.Time // when it was asked for those that count against its budget of writes
}

func newNode(number int, sheet datasheet.Sheet, demand model.Demand, rows *[]record.Row) node {
	config := model.Config{Device: sheet.Device, Dial: model.Exact{}, Demand: demand, Seed: uint64(number)}
	lowest := model.Write{Setting: device.Setting{Cap: sheet.Min, Floor: sheet.Min}}
	return node{sheet: sheet, device: model.New(config, lowest), rows: rows, floor: sheet.Min, peaks: []power.Watts{0}}
}

// setting has the range's floor, since with no deadline no other would ever count.
func (n *node) setting(watts power.Watts) model.Write {
	n.asked = watts
	return model.Write{Setting: device.Setting{Cap: watts, Floor: n.sheet.Min, Until: forEver}}
}

// start gives the node its target at once: time zero comes when first settings have landed.
func (n *node) start() {
	n.device.Put(0, n.setting(n.target))
	n.record(0)
}

func (n *node) write(now clock.Time, watts power.Watts) {
	if watts != n.asked {
		n.device.Write(now, n.setting(watts))
		n.advance(now)
	}
}

// advance lands the writes that are due by now, each at its own time.
func (n *node) advance(now clock.Time) {
	for due := n.device.Due(); due <= now; due = n.device.Due() {
		n.device.Land(due)
		n.record(due)
	}
}

func (n *node) record(at clock.Time) {
	s := n.device.Landed()
	*n.rows = append(*n.rows, record.Row{TimeUS: at.Microseconds(), UntilUS: s.Until.Microseconds(), Cap: int32(s.Cap), Floor: int32(s.Floor)})
}

// account brings held up to date. A real controller could work it out from the data sheet.
func (n *node) account(now clock.Time) {
	n.advance(now)
	n.held = n.device.Bound(now)
	for _, queued := range n.device.Queued() {
		n.held = max(n.held, queued.Cap)
	}
}

// sense takes a sample, and guesses the node's want from it.
func (n *node) sense(now clock.Time, t Tuning) {
	n.advance(now)
	sheet, opened := &n.sheet, now.Add(-n.sheet.Window)
	reading, limit := n.device.Sample(now), min(n.device.Bound(opened), n.device.Bound(now))
	doubt, span := float64(reading.Draw)*(sheet.Error+sheet.Bias), float64(sheet.Span())
	guess := reading.Draw + power.Watts(doubt+t.Margin*span)
	switch {
	case opened < 0: // it shows the idle machine from before the jobs
		guess = n.asked
	case reading.Throttled, !sheet.Flag && reading.Draw+power.Watts(doubt) >= limit:
		guess = max(limit, reading.Draw) + power.Watts(t.Raise*span)
	}
	newest := &n.peaks[len(n.peaks)-1]
	*newest = max(*newest, min(guess, sheet.Max))
}

// decide sets the want from the guesses of the last polls, and begins the next poll's time.
func (n *node) decide(t Tuning) {
	n.want = slices.Max(n.peaks)
	if len(n.peaks) >= t.Memory {
		n.peaks = slices.Delete(n.peaks, 0, 1)
	}
	n.peaks = append(n.peaks, 0)
}

// freeing is how long after a cut is asked for its watts can be reused, if no other write is under way.
func (n *node) freeing() time.Duration { return n.sheet.Write + n.sheet.Settle }
