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

// HighestSetting returns the most that the node's device may be set to. A lower maximum counts once the node has confirmed it.
func (n *Node) HighestSetting() power.Watts {
	if n.Unconfirmed && n.Hardware != nil {
		return n.Hardware.Max
	}
	return n.Range().Max
}

// Grantable returns the range that the node's manager is told. A registered minimum that
// has been raised counts only once the floor has followed it: a node whose floor is under
// its range gets no grants, and so could not be told to make room for that floor.
func (n *Node) Grantable() datasheet.Range {
	r := n.Range()
	if n.Hardware != nil && n.Published >= n.Hardware.Min {
		r.Min = min(r.Min, n.Published)
	}
	if n.Overdraw != 0 { // the rest of its range is set aside
		r.Max = clamp(n.Published, r)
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
	return h.Range != n.Sheet.Range || h.Timing != n.Sheet.Timing || h.Mode != n.Sheet.Mode || n.FoundFloor != 0
}

// setHardware takes what a node's agent reports, or nil. The caller must count the node's floors anew.
func (s *State) setHardware(n *Node, h *datasheet.Hardware) {
	s.countSimulated(n, -1)
	n.Hardware, n.Key = h, 0
	if h != nil {
		n.Key = h.Key()
	}
	s.countSimulated(n, 1)
	s.noteReal(n)
	n.Clamped = n.Floor > n.TargetFloor()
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
	return &datasheet.Sheet{Range: datasheet.Range{Min: s.Min, Max: s.Max}, Device: s.Device, Hold: s.Hold}
}

// amend returns a sheet with what the request says of hardware.
func (r *Request) amend(sheet datasheet.Sheet) (*datasheet.Sheet, *Refusal) {
	sheet.Min, sheet.Max = cmp.Or(r.Min, sheet.Min), cmp.Or(r.Max, sheet.Max)
	if r.Device != nil {
		sheet.Device = *r.Device
	}
	var err error
	if sheet.Hold, err = r.Hold.AmendOn(sheet.Timing, sheet.Hold); err != nil {
		return nil, refuse(Invalid, "%s: %v", r.Hold.KeyAtFault(), err)
	}
	if sheet.Mode, err = datasheet.ParseMode(cmp.Or(r.Mode, sheet.Mode.String())); err != nil {
		return nil, refuse(Invalid, "mode: %v", err)
	}
	if sheet.Max > power.Max {
		return nil, refuse(Invalid, "a node's highest setting is at most %v, not %v", power.Max, sheet.Max)
	}
	if err := sheet.Check(); err != nil {
		return nil, refuse(Invalid, "no node can be set from %v to %v with that device: %v", sheet.Min, sheet.Max, err)
	}
	return &sheet, nil
}

func (r *Request) sparesDevice() bool {
	return r.Device == nil && r.Hold == datasheet.HoldSpec{} && r.Mode == ""
}

func (s *State) planHardware(nodes []*Node, r *Request) (func(), *Refusal) {
	if r.Min == 0 && r.Max == 0 && r.sparesDevice() {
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
		if refusal := n.refuseSheet(amended[n.Sheet]); refusal != nil {
			return nil, refusal
		}
		after := *n
		if after.Floor, after.Sheet = n.floorUnder(amended[n.Sheet]), amended[n.Sheet]; n.member() {
			growth.countAmended(n, &after)
		} else {
			growth.add(n.Circuit, rise{byHolds: moreByHolds(n, &after)})
		}
	}
	spared := minGoal.when(r.Min == 0) | maxGoal.when(r.Max == 0) | deviceGoal.when(r.sparesDevice())
	awaited := Pending{Kind: SetHardware, Spared: spared, RaisesFloor: r.Min != 0 && growth.shift.raises()}
	return s.pursue(awaited, namesOf(nodes), func() {
		for _, n := range nodes {
			s.setSheet(n, amended[n.Sheet])
		}
	}), s.checkGrowth(growth)
}

// refuseSheet refuses a sheet that would push the node below its floor, or that the node would never take.
func (n *Node) refuseSheet(sheet *datasheet.Sheet) *Refusal {
	if n.Stage() == BeingRemoved {
		return refuseRemoved(n)
	}
	if floor := n.ownFloor(); sheet.Max < floor {
		return refuse(UnderFloors, "a highest setting of %v is under the floor of %v on %s; lower that first with `wattlease floor set`, after a lower --min if it needs one", sheet.Max, floor, n.Name)
	}
	if h := n.Hardware; h != nil && !h.HasTimer() && sheet.Hold != datasheet.KeepSetting {
		return refuse(Invalid, "the device of %s has no timer, so it must keep its setting; before a change of hardware, say `wattlease node off`", n.Name)
	}
	return n.refuseMode(sheet)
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

// ownFloor returns the floor that an operator has given the node, or 0 if its floor just follows its lowest setting.
func (n *Node) ownFloor() power.Watts {
	if n.Floor == n.Sheet.Min {
		return n.HiddenFloor
	}
	return n.Floor
}

// floorUnder returns the node's floor once it has another sheet.
func (n *Node) floorUnder(sheet *datasheet.Sheet) power.Watts {
	return clamp(n.ownFloor(), sheet.Range)
}

func (s *State) setSheet(n *Node, sheet *datasheet.Sheet) {
	highest, timing, own := n.Range().Max, n.Timing(), n.ownFloor()
	hold, watched := n.givenHold(), n.Sheet.Mode == datasheet.Watch
	s.dropDormantIfRefitted(n, sheet)
	n.Floor, n.Sheet, n.HiddenFloor = n.floorUnder(sheet), sheet, 0
	if own <= sheet.Min {
		n.HiddenFloor = own
	}
	if !n.member() {
		return
	}
	// The change is not enforced while an older grant may be above the range, or carry a quicker timing.
	slower := timing.Slower(n.Timing()) != timing
	if n.Range().Max < highest || slower {
		s.awaitConfirmation(n)
	}
	if n.givenHold() != hold {
		n.FormerHold = max(n.FormerHold, hold)
		s.awaitConfirmation(n)
	}
	if watched && sheet.Mode != datasheet.Watch && n.Hardware != nil && s.Format() >= Format5 {
		n.WasWatched, s.Unproven = true, cmp.Or(s.Unproven, s.Revision) // it is a cut, from whatever the node drew
		s.awaitConfirmation(n)
	} else if sheet.Mode == datasheet.Watch {
		n.WasWatched = false
	}
	s.floorAsked(n)
	s.noteReal(n)
	s.followLimit(n)
	s.noteMismatch(n)
	s.touch(n)
}
