package manager

import (
	"math"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// atMaximum remembers when a node was last held at its jobs' maximum, the newest time first. Agents count none of that as
// throttled, so the manager adds it to their answers. The leader asks every few seconds, and a successor knows of no earlier time.
type atMaximum [3]struct {
	from, until int64 // on the leader's clock
	watts       power.Watts
}

// noteMaximum is called with each grant.
func (n *member) noteMaximum(now clock.Time, g *wire.Grant) {
	var held power.Watts
	if most := n.JobRange.Max; most < n.Range.Max && g.AtMax && !wire.Throttled(most-g.Want, n.Range.Span()) {
		held = most
	}
	if t := &n.tallies; held != 0 && t.atMaximum == nil {
		t.atMaximum = new(atMaximum)
	}
	if leader := n.enclave.manager.leaderTime; n.tallies.atMaximum != nil && leader.millis != 0 {
		n.tallies.atMaximum.note(leader.millis+now.Sub(leader.answered).Milliseconds(), held)
	}
}

// note takes 0 watts if no maximum holds the node.
func (a *atMaximum) note(at int64, watts power.Watts) {
	if a[0].until == math.MaxInt64 && a[0].watts == watts {
		return
	}
	if a[0].until = min(a[0].until, at); watts != 0 {
		copy(a[1:], a[:])
		a[0].from, a[0].until, a[0].watts = at, math.MaxInt64, watts
	}
}

// addTo counts those of the times that lie in an answer's span. a may be nil.
func (a *atMaximum) addTo(answer *wire.Answer, measured int64) {
	if a == nil {
		return
	}
	for _, held := range a {
		if millis := min(min(held.until, answer.Until)-max(held.from, answer.From), measured); millis > 0 {
			answer.AtMaximum, answer.Maximum, measured = answer.AtMaximum+millis, held.watts, measured-millis
		}
	}
}
