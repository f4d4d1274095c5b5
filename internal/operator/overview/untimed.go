package overview

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/operator/warning"
	"wattlease/internal/root/state"
)

// Settings fit a lowering within promisedLowering if no write takes longer than quickWrite. With a longer one, that grows by twice the excess.
const promisedLowering, quickWrite = 5 * time.Second, 2 * time.Second

// followTime returns the longest that the draw of a device with no timer takes to follow a lowering, or 0 for any other.
func followTime(t datasheet.Timing) time.Duration {
	if t.HasTimer() {
		return 0
	}
	return promisedLowering + 2*max(t.Write-quickWrite, 0) + t.Settle
}

func (m *member) followTime() time.Duration {
	switch {
	case m.registered == nil:
		return 0
	case m.reported == nil:
		return followTime(m.registered.Timing)
	}
	return followTime(m.registered.Slower(m.reported.Timing))
}

// isBehindBMC reports whether a real node is driven from another machine. No other real device lacks a timer.
func isBehindBMC(n *state.Node) bool {
	return n.Hardware != nil && n.Hardware.Mode != datasheet.Simulate && !n.Hardware.HasTimer()
}

// aboutBMCs follows what is said of silent nodes, if some are such. Their agent falls silent with a BMC.
const aboutBMCs = ". For a node that is capped through its BMC, the agent may be well and the BMC silent, or the node off; the agent's log says so"

// warnOfBMCs warns of the departing nodes that are behind BMCs, and returns the others. Its limit may
// be lost while such a node is idle, so a low reading does not show that it is mended.
func (s *Summary) warnOfBMCs(w *warning.List, departing, mended []string) (otherDeparting, otherMended []string) {
	isSuch := func(name string) bool { return s.departingBMCs[name] }
	w.About(slices.Sorted(maps.Keys(s.departingBMCs)), warning.DevicesDeparting, "the BMCs cannot be read, do not take their limits or do not hold them, or lately did not. "+
		"The log of their agent names the cause; if it names none, the limits read back and the nodes draw more")
	return slices.DeleteFunc(slices.Clone(departing), isSuch), slices.DeleteFunc(mended, isSuch)
}
