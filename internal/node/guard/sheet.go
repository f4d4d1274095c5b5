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

const (
	// lateness is how late the guard may wake, and still have the floor in force by a deadline.
	lateness = 20 * time.Millisecond
	// slowestWrite keeps the lead within the time that an agent gives a write to land, which is twice the node's write.
	slowestWrite = datasheet.MaxWrite - lateness/2
)

// Config describes a node.
type Config struct {
	// Parts do not overlap. One whose range has equal ends cannot be capped, and counts at that much.
	Parts []parts.Rating
	// Meter is nil, or a sensor for the whole node. Its number follows those of the parts.
	Meter *datasheet.Device
	// Rest is the most that the node draws outside its parts. It is in every setting.
	Rest power.Watts
	// Boot is the most that the node draws from a reset until a guard has run. No setting is lower.
	Boot power.Watts
	// Watch says that the limits are only pretended. The parts then draw freely, and each reading is split at its limit.
	Watch bool
	// Ungated is as in datasheet.Sheet.
	Ungated bool
	// Floor is what the node had when the last guard ended. If the node cannot be set to that, its lowest setting is used.
	Floor power.Watts
}

// ConfigOf describes the node that some parts make up.
func ConfigOf(found parts.Inventory, rest power.Watts) Config {
	c := Config{Rest: rest}
	for _, p := range found.Parts {
		c.Parts = append(c.Parts, p.Describe().Rating)
	}
	if found.Meter != nil {
		c.Meter = new(found.Meter.Describe().Device)
	}
	return c
}

// Sheet returns the data sheet of the node as a whole, or why such a node cannot be served.
func (c Config) Sheet() (datasheet.Sheet, error) {
	node := datasheet.Sheet{Range: datasheet.Range{Min: c.Rest, Max: c.Rest}, Mode: datasheet.Enforce, Ungated: c.Ungated}
	if c.Watch {
		node.Mode = datasheet.Watch
	}
	include := func(d datasheet.Device) {
		node.Timing, node.Error, node.Bias = node.Slower(d.Timing), max(node.Error, d.Error), max(node.Bias, d.Bias)
	}
	for _, p := range c.Parts {
		node.Min, node.Max, node.Boost = node.Min+p.Min, node.Max+p.Max, node.Boost+p.Boost
		include(p.Device)
	}
	if c.Meter != nil {
		include(*c.Meter)
	}
	if node.Min == node.Max {
		return node, errors.New("no part of this node has a power limit that can be set")
	}
	if c.Boot >= node.Max {
		return node, fmt.Errorf("a node boots uncapped, so its floor must cover %v, which leaves nothing under its highest setting of %v; "+
			"watch a reset on an outside meter, and give the most that it draws with --boot", c.Boot, node.Max)
	}
	node.Min = max(node.Min, c.Boot)
	// A manager believes a flag at once. A part that has none looks held back whenever its sensor reads a little high.
	node.Flag = !slices.ContainsFunc(c.Parts, func(p parts.Rating) bool { return !p.Fixed() && !p.Flag })

	if node.Write > slowestWrite {
		return node, fmt.Errorf("a part takes %v over a write, and leases leave time for at most %v", node.Write, slowestWrite)
	}
	node.Write = min(c.lead(), datasheet.MaxWrite)
	return node, errors.Join(node.Range.Check(), node.CheckTimed())
}

// lead returns the longest that the parts take to read back a new setting, and so how far ahead
// of a deadline the floor is written. A part may have to finish another write first.
func (c Config) lead() time.Duration {
	var slowest time.Duration
	for _, p := range c.Parts {
		if !p.Fixed() {
			slowest = max(slowest, p.Write)
		}
	}
	return 2*slowest + lateness
}
