package billing

import (
	"cmp"
	"slices"

	"wattlease/internal/base/ranges"
)

// A node that is dead or off never answers, so its questions and its owed time pile up. This file bounds both at that node's own cost.

const (
	// maxQuestions is how many of a run's questions may wait for one node.
	maxQuestions = 8

	// maxOwed bounds a run's list of owed regions. Past it the oldest is given up, and stays a gap.
	maxOwed = 256
)

// backlog has, at each place i, the nodes that more than i questions wait for.
type backlog [maxQuestions]ranges.Set

func backlogOf(questions []*question) (b backlog) {
	for _, q := range questions {
		var nodes ranges.Set
		for _, m := range q.missing {
			nodes = nodes.Union(m.Nodes)
		}
		b.add(nodes)
	}
	return b
}

func (b *backlog) add(nodes ranges.Set) {
	for i := 0; i < len(b) && len(nodes) > 0; i++ {
		b[i], nodes = b[i].Union(nodes), b[i].Common(nodes)
	}
}

// awaited returns the nodes that have yet to answer any question.
func (b *backlog) awaited() ranges.Set { return b[0] }

// full returns the nodes that may be asked nothing more.
func (b *backlog) full() ranges.Set { return b[len(b)-1] }

// boundOwed gives up a run's oldest owed regions. Nodes that it still has owe the time to come all the same.
func (b *Book) boundOwed(r *Run) {
	if len(r.Owed) <= maxOwed {
		return
	}
	if b.giveUp(TooManyMisses); !b.Format5 {
		slices.SortStableFunc(r.Owed, func(a, b Region) int { return cmp.Compare(b.Until, a.Until) })
		r.Owed = r.Owed[:maxOwed]
		return
	}
	slices.SortStableFunc(r.Owed, func(a, b Region) int { return cmp.Compare(b.From, a.From) })
	kept, latest := r.Owed[:maxOwed-1], r.Owed[0].From
	for _, old := range r.Owed[maxOwed-1:] {
		if old.Until == Forever {
			kept = kept.with(Region{old.Nodes, Period{latest, Forever}})
		}
	}
	r.Owed = kept
}
