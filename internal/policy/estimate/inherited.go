package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/wire"
)

// A manager that takes a node over has no readings of it, and would search for its demand with other jobs' watts. But the
// node's first report says what the manager before had found. That stands for inheritedLaps, unless the node outgrows it.
const inheritedLaps = 2

// inherit takes in the node's first report.
func (n *Node) inherit(now clock.Time, report *wire.Report) {
	n.footing.met = now
	if report.Floor != 0 && report.Want > report.Floor {
		n.inherited = float32(report.Want-n.span.Min) / float32(max(n.span.Span(), 1))
	}
}

// asInherited returns a want, or less if the manager before knew better.
func (n *Node) asInherited(now clock.Time, want float32) float32 {
	if n.inherited == 0 {
		return want
	}
	r := &n.history.last
	if r.draw > n.inherited+r.error+r.doubt+fine || laps(now.Sub(n.footing.met), n.timing) > inheritedLaps {
		n.inherited = 0
		return want
	}
	return min(want, n.inherited+2*r.error+r.doubt+2*fine)
}
