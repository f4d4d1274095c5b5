package estimate

import (
	"time"

	"wattlease/internal/base/clock"
)

// A node is lifted above its own want for its job's sake, in case it only waits for the others. Nodes that wait all set off together at
// each barrier, so there are moments at which none leaves its lift unused. Nodes that are merely lighter, noisy or out of step have no
// such moment. So a job is lifted only while it has lately had one, which is also how the promise of reuse tells the two apart.

// A lift is withdrawn after reaction and its device's delays with no such moment, which is when the promise begins to count.
const reaction = time.Second

// lifts is what a job's nodes would leave unused of their lifts, whether or not they have them.
type lifts struct {
	unused    float32    // the sum of its members'
	used      clock.Time // when that was last next to nothing
	withdrawn bool
}

// lifted returns the node's own want, or what its job lifts that to.
func (n *Node) lifted(now clock.Time) float32 {
	j, r, own, least := n.job, &n.history.last, n.want.sum(), n.leastInJob()
	unused := is(!r.pinned || n.limits.level.measured) * max(min(least, max(j.balance.bound, r.bound))-max(own, r.draw), 0)
	l := &j.lifts
	l.unused, n.unusedLift = l.unused+unused-n.unusedLift, unused
	if l.unused <= n.looseness()*j.nodes || l.used == 0 {
		l.used = now
	}
	if withdrawn := now.Sub(l.used) > reaction+delays(n.timing); withdrawn != l.withdrawn {
		l.withdrawn = withdrawn
		j.republish(now)
	}
	if l.withdrawn {
		return own
	}
	return max(own, least)
}

// republish has the next Update bring the wants of all the job's nodes up to date.
func (j *job) republish(now clock.Time) { j.moved, j.due, j.enclave.due = true, now, now }
