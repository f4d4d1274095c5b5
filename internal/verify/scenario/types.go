package scenario

import (
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// Type is the hardware of some nodes, where it differs from the machine's. Every field is
// filled in, and no node has two types.
type Type struct {
	Name  string
	Nodes []int // ascending
	datasheet.Sheet
	Idle  power.Watts
	Holds datasheet.HoldSpec // as written; Hold has what follows from them
}

// baseType is the hardware of the nodes that no type lists.
func (m *Machine) baseType() Type {
	return Type{Sheet: datasheet.Sheet{Range: datasheet.Range{Min: m.Min, Max: m.Max}, Device: m.Device, Hold: m.Hold()}, Idle: m.Idle}
}

// Hold returns that of the nodes that no type lists.
func (m *Machine) Hold() datasheet.Hold {
	hold, _ := m.Holds.AmendOn(m.Device.Timing, 0) // Parse refuses bad ones
	return hold
}

func (m *Machine) typeOf(node int) Type {
	for i := range m.Types {
		if _, listed := slices.BinarySearch(m.Types[i].Nodes, node); listed {
			return m.Types[i]
		}
	}
	return m.baseType()
}

// Sheet returns a node's range and device. Its Min is the node's first floor.
func (m *Machine) Sheet(node int) datasheet.Sheet { return m.typeOf(node).Sheet }

// Slowest returns the longest of each of the nodes' delays.
func (m *Machine) Slowest() datasheet.Timing {
	var longest datasheet.Timing
	untyped := m.Nodes
	for _, t := range m.Types {
		longest = longest.Slower(t.Timing)
		untyped -= len(t.Nodes)
	}
	if untyped > 0 {
		longest = longest.Slower(m.Device.Timing)
	}
	return longest
}

// FirstFloors sums every node's lowest setting.
func (m *Machine) FirstFloors() power.Watts {
	sum := m.Min * power.Watts(m.Nodes)
	for _, t := range m.Types {
		sum += (t.Min - m.Min) * power.Watts(len(t.Nodes))
	}
	return sum
}

// Feed returns the highest cap that may be set: the machine's, which Parse fills in, or
// for a scenario built in code without one, the highest that it asks for.
func (s *Scenario) Feed() power.Watts {
	if s.Machine.Feed != 0 {
		return s.Machine.Feed
	}
	feed := s.Machine.Cap
	for _, e := range s.Events {
		feed = max(feed, e.Cap)
	}
	return feed
}
