package state

import (
	"slices"

	"wattlease/internal/base/datasheet"
)

// isFormat6Device reports whether an older root would refuse the device, or drop its budget of writes.
func isFormat6Device(d datasheet.Device) bool { return !d.HasTimer() || d.WritesPerMin != 0 }

func anyFormat6Device(types []NodeType) bool {
	return slices.ContainsFunc(types, func(t NodeType) bool { return isFormat6Device(t.Device) })
}

// HasFormat6Device reports whether the cluster needs format 6 from its first entry.
func (g *Genesis) HasFormat6Device() bool {
	return isFormat6Device(g.Device) || anyFormat6Device(g.Types)
}

// allowsTiming reports whether an announced device has a timer, or an operator has chosen that its node keeps its setting.
func (s *State) allowsTiming(a *Announcement) bool {
	n := s.registered(a.Node)
	return a.Hardware.HasTimer() || s.Format() >= Format6 && n != nil && n.Sheet.Hold == datasheet.KeepSetting
}

// IsBelieved reports whether what a stray's agent says of its draw counts. A refused one's does only if it describes a sound device
// with no timer, since such a device is refused as soon as its node is removed.
func (stray Stray) IsBelieved() bool {
	h := stray.Hardware
	return stray.Cause != StrayRefused || h != nil && h.ID != 0 && h.Check() == nil && !h.HasTimer()
}
