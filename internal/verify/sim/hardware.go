package sim

import (
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The range of a seed's nodes that have no type.
const (
	lowest  power.Watts = 1200
	highest power.Watts = 3100
)

var (
	usualRange  = datasheet.Range{Min: lowest, Max: highest}
	otherRanges = []datasheet.Range{{Min: 300, Max: 900}, {Min: 800, Max: 2000}, {Min: lowest, Max: 1500}, {Min: 1500, Max: 6000}}
)

// drawHardware gives a layout its devices and types, and a cap that they must share.
func (w *world) drawHardware(l *layout) {
	usual := datasheet.Sheet{Range: usualRange, Device: w.drawDevice()}
	types := []datasheet.Sheet{usual}
	for range pick(w, 0, 0, 0, 1, 2) {
		types = append(types, datasheet.Sheet{Range: pick(w, usualRange, pick(w, otherRanges...)), Device: w.drawDevice()})
	}
	l.variedWrites, l.genesis.Device = true, usual.Device
	if w.chance(0.1) { // the roots then learn of slow devices from the agents alone
		l.genesis.Device = datasheet.Ideal
	}
	var all datasheet.Range
	for _, name := range l.nodes[:len(l.nodes)-1] {
		sheet := pick(w, types...)
		if sheet != usual {
			l.genesis.Types = append(l.genesis.Types, state.NodeType{Nodes: name, Sheet: sheet})
		}
		l.sheets, all.Min, all.Max = append(l.sheets, sheet), all.Min+sheet.Min, all.Max+sheet.Max
	}
	l.sheets = append(l.sheets, usual)
	l.genesis.Cap = rescale(w.watts(lowest+300, highest-400), all)
}

// drawDevice draws a device that has a name, or any other up to the limits.
func (w *world) drawDevice() datasheet.Device {
	if w.chance(0.75) {
		named, _ := datasheet.Named(pick(w, "ideal", "ideal", "ideal", "inband", "inband", "bmc", "bmc"))
		return named
	}
	sample := w.millis(20, 50, 250, 1000)
	return datasheet.Device{
		Timing: datasheet.Timing{
			Write: w.millis(0, 5, 150, 500), Settle: w.millis(0, 30, 450, 2000),
			Sample: sample, Window: pick(w, 0, sample, datasheet.MaxWindow),
		},
		Sensor: datasheet.Sensor{Error: pick(w, 0, 0.005, 0.02), Bias: pick(w, 0, 0.002, 0.01), Flag: w.chance(0.3)},
	}
}

// rescale returns what is as far up another range as watts is up the usual one.
func rescale(watts power.Watts, to datasheet.Range) power.Watts {
	return to.Min + (watts-lowest)*to.Span()/usualRange.Span()
}

// slowest returns the longest of each time over all the devices.
func (w *world) slowest() (t datasheet.Timing) {
	for _, n := range w.nodes {
		own := n.sheet.Timing
		t = datasheet.Timing{Write: max(t.Write, own.Write), Settle: max(t.Settle, own.Settle), Sample: max(t.Sample, own.Sample), Window: max(t.Window, own.Window)}
	}
	return t
}

// lag is how long a change of demand may take to be seen, and its cut to take effect.
func lag(t datasheet.Timing) time.Duration { return t.Write + t.Settle + t.Sample + t.Window }
