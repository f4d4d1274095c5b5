package joblog

import "wattlease/internal/protocol/wire"

// A root that restarts has lost the tallies since its book was saved. A tally is a running sum, so a node's next one makes up for
// that, unless the node has fallen silent or its agent has restarted. The other roots hand such tallies over when it first reads their feeds.

// maxHanded keeps a batch within what a root reads of one answer.
const maxHanded = 20_000

// handedTally is one that another root has, and when that last heard from its node.
type handedTally struct {
	Tally wire.Tally
	At    int64
}

// unrepeated returns the running jobs' tallies that no node may send again.
func (b *Book) unrepeated(now int64) (handed []handedTally) {
	for _, r := range b.Runs {
		for _, heard := range r.Stays {
			repeats := len(heard.Tallies) == 1 && heard.lately(now) && !heard.closed()
			if r.Ended != 0 || repeats || len(handed) >= maxHanded {
				continue
			}
			for _, t := range heard.Tallies {
				handed = append(handed, handedTally{t, heard.At})
			}
		}
	}
	return handed
}

// takeHanded does not let a silent node pass for one that has just been heard.
func (b *Book) takeHanded(now int64, handed []handedTally) {
	limit := b.ceilings.tightestLimit(now)
	for _, h := range handed {
		if r := b.byTag[h.Tally.Job]; r != nil {
			own := r.Stays[stayKey{Job: h.Tally.Job, Node: h.Tally.Node}]
			r.hearTally(max(h.At, own.At), h.Tally, b.roomIn(r), limit)
		}
	}
}
