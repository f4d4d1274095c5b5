package joblog

import (
	"cmp"
	"slices"

	"wattlease/internal/protocol/wire"
)

// An agent divides its node's energy among the jobs that it has heard of. If it is killed or removed before it hears of one, its
// last tallies charge the others for that job too. So a tally that was left open counts only up to the start of any job
// on its node for which the same agent sent none. The rest is a gap.

// maxSharerLooks is about how many nodes one search looks over at most, so that a flood of notices does not hold up the book.
const maxSharerLooks = 5 * looksPerCall

// tallyKey names the tallies that one run of an agent has sent for a stay.
type tallyKey struct {
	_       struct{} `cbor:",toarray"`
	Job, ID uint32
	Node    string
}

func keyOf(t wire.Tally) tallyKey { return tallyKey{Job: t.Job, ID: t.ID, Node: t.Node} }

// leftOpen is a tally that its agent may never close.
type leftOpen struct {
	wire.Tally
	run *run
}

// findSharers fills in SureUntil for those of some runs' tallies that have newly been left open.
func (b *Book) findSharers(now int64, runs []*run) {
	byNode := map[string][]leftOpen{}
	for _, r := range runs {
		r.collectLeftOpen(now, byNode)
	}
	looks := 0
	for r, p := range b.placings {
		if looks += p.Size; len(byNode) == 0 || looks > maxSharerLooks {
			return
		}
		for _, node := range p.names() {
			for _, t := range byNode[node] {
				shares := p.From < t.Through && t.Through-int64(t.Millis) < cmp.Or(p.Until, never)
				told := slices.ContainsFunc(r.Stays[stayKey{Job: p.Job, Node: node}].Tallies, func(other wire.Tally) bool { return other.ID == t.ID })
				if key := keyOf(t.Tally); shares && !told {
					t.run.SureUntil[key] = min(t.run.SureUntil[key], p.From)
				}
			}
		}
	}
}

// collectLeftOpen adds each such tally once, and takes it to be sure until a sharer is found.
func (r *run) collectLeftOpen(now int64, byNode map[string][]leftOpen) {
	if r.archived || r.Counts.Closed == r.Counts.Tallies {
		return
	}
	over := r.Ended != 0 && !r.awaitsTallies(now)
	for _, heard := range r.Stays {
		for i, t := range heard.Tallies {
			left := !t.Closed && (over || i < len(heard.Tallies)-1 || !heard.lately(now))
			if left && r.SureUntil[keyOf(t)] == 0 {
				r.SureUntil = withEntry(r.SureUntil, keyOf(t), never)
				byNode[t.Node] = append(byNode[t.Node], leftOpen{t, r})
			}
		}
	}
}
