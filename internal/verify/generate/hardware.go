package generate

import (
	"cmp"
	"fmt"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// MixedDevices may be given in place of a device, for a machine with three types of node.
const MixedDevices = "mixed"

// mixedTypes have their shares of a machine in fifteenths. The small nodes are slow to cap.
var mixedTypes = []struct {
	name, device string
	share        int
	datasheet.Range
}{
	{"gpu", "inband", 10, datasheet.Range{Min: 1200, Max: 3100}},
	{"cpu", "bmc", 4, datasheet.Range{Min: 300, Max: 900}},
	{"big", "inband", 1, datasheet.Range{Min: 2000, Max: 10_000}},
}

// usual is the range of a node of no type. Every power in this package is written for
// such a node, and then scaled to the range of the node that it is for.
var usual = datasheet.Range{Min: 1200, Max: 3100}

// usualCap is the cap, for each node, of a machine that is not said to have another.
const usualCap power.Watts = 2500

// scale returns the power that is as far up a range as w is up the usual one.
func scale(w power.Watts, to datasheet.Range) power.Watts {
	return to.Min + (w-usual.Min)*to.Span()/usual.Span()
}

// equip gives the machine its hardware, and a cap to suit. The default device is ideal.
func (g *generator) equip(device string) (err error) {
	m := &g.Machine
	if device == MixedDevices {
		m.Types, err = mixed(m.Nodes)
	} else {
		m.Device, err = datasheet.Parse(cmp.Or(device, "ideal"))
	}
	if err != nil {
		return fmt.Errorf("%w; or ask for %s", err, MixedDevices)
	}
	m.Cap = g.each(usualCap).Round()
	return nil
}

func mixed(nodes int) (types []scenario.Type, err error) {
	shares, taken := 0, 0
	for _, kind := range mixedTypes {
		shares += kind.share
		t := scenario.Type{Name: kind.name, Nodes: numbers(taken+1, nodes*shares/15-taken), Idle: kind.Min}
		t.Range, taken = kind.Range, taken+len(t.Nodes)
		if t.Device, err = datasheet.Named(kind.device); err != nil {
			return nil, err
		}
		types = append(types, t)
	}
	return types, nil
}

// partitions returns the runs of like nodes that make up the machine. No job spans two.
func (g *generator) partitions() []scenario.Type {
	m := &g.Machine
	if len(m.Types) > 0 {
		return m.Types
	}
	return []scenario.Type{{Nodes: numbers(1, m.Nodes), Sheet: m.Sheet(1)}}
}

// each scales one node's power to the whole machine.
func (g *generator) each(w power.Watts) (sum power.Watts) {
	for _, p := range g.partitions() {
		sum += scale(w, p.Range) * power.Watts(len(p.Nodes))
	}
	return sum
}
