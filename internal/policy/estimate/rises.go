package estimate

import (
	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

// rises learns whether a job's nodes are back at their peaks when they say so. A throttled node cannot tell
// how far it has risen. It guesses all the way, which is right for a job with two levels, and wrong
// again and again for one whose demand wanders.
type rises struct {
	vain float64 // the share of recent ones that were taken back within a round trip
}

// rise is one node's last. The zero value is none.
type rise struct {
	at   clock.Time
	from power.Watts // its want before
}

// learn takes in that one of so many nodes has fallen again.
func (r *rises) learn(now clock.Time, last rise, nodes int, t datasheet.Timing) {
	if last.at == 0 {
		return
	}
	vain := 0.0
	if now.Sub(last.at) < roundTrip(t) {
		vain = 1
	}
	r.vain += (vain - r.vain) * 2 / float64(max(nodes, quorum))
}

// doubted reports whether a node should first be given only a part of its rise, to see if it draws that.
func (r *rises) doubted(now clock.Time, last rise, t datasheet.Timing) bool {
	return r.vain > mostlyVain && now.Sub(last.at) < trial(t)
}

// firstPart returns that part of a rise to some want.
func (r rise) firstPart(want power.Watts) power.Watts {
	return min(want, r.from+power.Watts(doubtedPart*float64(want-r.from)))
}

// lookouts returns how many of a job's nodes in an enclave keep a margin during a dip.
// The rest learn of its end from them.
func lookouts(nodes int) int { return max(quorum+1, nodes/lookoutPart) }

// isLookout spreads them evenly over the nodes, and so over their agents' sampling instants.
func isLookout(rank, nodes int) bool { return rank*lookouts(nodes)%nodes < lookouts(nodes) }
