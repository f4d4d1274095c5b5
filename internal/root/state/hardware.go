package state

import (
	"cmp"
	"iter"
	"maps"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func clamp(w power.Watts, r datasheet.Range) power.Watts { return min(max(w, r.Min), r.Max) }

// Range returns the settings that both the registered and the reported hardware take.
// If there are none, it is the device's nearest.
func (n *Node) Range() datasheet.Range {
	r := n.Sheet.Range
	if h := n.Hardware; h != nil {
		return datasheet.Range{Min: clamp(r.Min, h.Range), Max: clamp(r.Max, h.Range)}
	}
	return r
}

// Grantable returns the range that the node's manager is told. A registered minimum that
// has been raised counts only once the floor has followed it: a node whose floor is under
// its range gets no grants, and so could not be told to make room for that floor.
func (n *Node) Grantable() datasheet.Range {
	r := n.Range()
	if n.Hardware != nil && n.Published >= n.Hardware.Min {
		r.Min = min(r.Min, n.Published)
	}
	return r
}

// Timing returns the slower of the registered and the reported timing, field by field.
func (n *Node) Timing() datasheet.Timing {
	if n.Hardware == nil {
		return n.Sheet.Timing
	}
	return n.Sheet.Slower(n.Hardware.Timing)
}

// Mismatched yields, in no fixed order, the nodes whose agents report another range or
// timing than is registered, or have a FoundFloor.
func (s *State) Mismatched() iter.Seq[*Node] {
	return func(yield func(*Node) bool) {
		for n := range maps.Values(s.mismatches) {
			if n.mismatched() && !yield(n) {
				return
			}
		}
	}
}

func (n *Node) mismatched() bool {
	h := n.Hardware
	if h == nil {
		return false
	}
	return h.Range != n.Sheet.Range || h.Timing != n.Sheet.Timing || n.FoundFloor != 0
}

// noteMismatch follows every change that can make a node mismatched.
func (s *State) noteMismatch(n *Node) {
	if n.mismatched() {
		s.mismatches[n.Name] = n
	} else {
		delete(s.mismatches, n.Name)
	}
}

func (s *State) defaultSheet() *datasheet.Sheet {
	return &datasheet.Sheet{Range: datasheet.Range{Min: s.Min, Max: s.Max}, Device: s.Device}
}

// amend returns a sheet with what the request says of hardware.
func (r *Request) amend(sheet datasheet.Sheet) (*datasheet.Sheet, *Refusal) {
	sheet.Min, sheet.Max = cmp.Or(r.Min, sheet.Min), cmp.Or(r.Max, sheet.Max)
	if r.Device != nil {
		sheet.Device = *r.Device
	}
	if sheet.Max > power.Max {
		return nil, refuse(Invalid, "a node's highest setting is at most %v, not %v", power.Max, sheet.Max)
	}
	if err := sheet.Check(); err != nil {
		return nil, refuse(Invalid, "no node can be set from %v to %v with that device: %v", sheet.Min, sheet.Max, err)
	}
	return &sheet, nil
}

func (s *State) planHardware(nodes []*Node, r *Request) (func(), *Refusal) {
	if r.Min == 0 && r.Max == 0 && r.Device == nil {
		return nil, refuse(Invalid, "the request changes none of min, max and device")
	}
	amended := map[*datasheet.Sheet]*datasheet.Sheet{}
	var growth growth
	for _, n := range nodes {
		if amended[n.Sheet] == nil {
			sheet, refusal := r.amend(*n.Sheet)
			if refusal != nil {
				return nil, refusal
			}
			amended[n.Sheet] = sheet
		}
		if refusal := n.refuseRange(amended[n.Sheet].Range); refusal != nil && (r.Min != 0 || r.Max != 0) {
			return nil, refusal
		}
		if n.member() {
			after := Node{Sheet: amended[n.Sheet], Hardware: n.Hardware, Floor: n.floorUnder(amended[n.Sheet]), Dormant: n.Dormant}
			growth.add(n.Circuit, max(n.Reserved, after.Floor, after.reserveGoal())-n.counted.needed)
		}
	}
	return func() {
		s.replacePending(SetHardware, nodes, func(n *Node) bool { return n.Sheet.Range != amended[n.Sheet].Range })
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != n.floorUnder(amended[n.Sheet]) })
		for _, n := range nodes {
			s.setSheet(n, amended[n.Sheet])
		}
		s.await(SetHardware, nodes)
	}, s.checkGrowth(growth)
}

// refuseRange refuses a range that shares no setting with the node's device, since it could never be enforced.
func (n *Node) refuseRange(r datasheet.Range) *Refusal {
	h := n.Hardware
	if h == nil || r.Min <= h.Max && h.Min <= r.Max {
		return nil
	}
	return refuse(Invalid, "the device of %s takes %v to %v, and so nothing from %v to %v; before a change of hardware, say `wattlease node off`", n.Name, h.Min, h.Max, r.Min, r.Max)
}

// Amended returns a copy of the node with the sheet and floor that a valid SetHardware would give it.
func (n *Node) Amended(r *Request) *Node {
	amended := *n
	if sheet, refusal := r.amend(*n.Sheet); refusal == nil {
		amended.Floor, amended.Sheet = n.floorUnder(sheet), sheet
	}
	return &amended
}

// floorUnder returns the node's floor once it has another sheet. A floor at the lowest
// setting follows it, and any other stays as near as it can.
func (n *Node) floorUnder(sheet *datasheet.Sheet) power.Watts {
	if n.Floor == n.Sheet.Min {
		return sheet.Min
	}
	return clamp(n.Floor, sheet.Range)
}

func (s *State) setSheet(n *Node, sheet *datasheet.Sheet) {
	highest := n.Range().Max
	n.Floor, n.Sheet = n.floorUnder(sheet), sheet
	if !n.member() {
		return
	}
	if n.Range().Max < highest { // the change is not enforced while an older grant may be above it
		s.awaitConfirmation(n)
	}
	s.floorAsked(n)
	s.noteMismatch(n)
	s.touch(n)
}
