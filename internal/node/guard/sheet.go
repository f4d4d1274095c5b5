package guard

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/parts"
)

// lateness is how late the guard may wake, and still have the floor in force by a deadline.
const lateness = 20 * time.Millisecond

// Config describes a node.
type Config struct {
	// Parts do not overlap. One whose range has equal ends cannot be capped, and counts at that much.
	Parts []datasheet.Sheet
	// Meter is nil, or a sensor for the whole node. Its number follows those of the parts.
	Meter *datasheet.Device
	// Rest is the most that the node draws outside its parts. It is in every setting.
	Rest power.Watts
	// Floor is what the node had when the last guard ended. If the node cannot be set to that, its lowest setting is used.
	Floor power.Watts
	// Shadow says that no limit reaches the hardware, so that no part is held back by one.
	Shadow bool
}

// ConfigOf describes the node that some parts make up.
func ConfigOf(found parts.Inventory, rest power.Watts) Config {
	c := Config{Rest: rest}
	for _, p := range found.Parts {
		c.Parts = append(c.Parts, p.Describe().Sheet)
	}
	if found.Meter != nil {
		c.Meter = new(found.Meter.Describe().Device)
	}
	return c
}

// Sheet returns the data sheet of the node as a whole, or why such a node cannot be served.
func (c Config) Sheet() (datasheet.Sheet, error) {
	node := datasheet.Sheet{Range: datasheet.Range{Min: c.Rest, Max: c.Rest}}
	include := func(d datasheet.Device) {
		node.Timing, node.Error, node.Bias = node.Slower(d.Timing), max(node.Error, d.Error), max(node.Bias, d.Bias)
	}
	for _, p := range c.Parts {
		node.Min, node.Max = node.Min+p.Min, node.Max+p.Max
		include(p.Device)
	}
	if c.Meter != nil {
		include(*c.Meter)
	}
	if node.Min == node.Max {
		return node, errors.New("no part of this node has a power limit that can be set")
	}
	// A manager believes a flag at once. A part that has none looks held back whenever its sensor reads a little high.
	node.Flag = !slices.ContainsFunc(c.Parts, func(p datasheet.Sheet) bool { return p.Span() > 0 && !p.Flag })

	// A part may have to finish another write first, which may be one of the guard's own.
	slowest := node.Write
	if node.Write = 2*slowest + lateness; node.Write > datasheet.MaxWrite {
		return node, fmt.Errorf("a part takes %v over a write, and leases leave time for at most %v", slowest, (datasheet.MaxWrite-lateness)/2)
	}
	return node, node.Check()
}

// shares reports whether the node's readings have to be made up of several sensors'.
func (c Config) shares() bool { return len(c.Parts) > 1 || c.Meter != nil }
