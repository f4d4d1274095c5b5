package billing

import (
	"slices"

	"wattlease/internal/base/ranges"
)

// A node may have 512 jobs, and each of them must know of all the others. To read their runs would take 20 times as long as the rest of its bill.
// But nearly all of them are plain: they have one node, one priority and one stake or none, and nothing about them is in doubt.
// The collector keeps an outline of each such run in the index, side by side, and reads only those.

// outline is all that a plain run's neighbours need to know of it, beside its period. It is zero for any other, and until the collector has seen the run.
type outline struct {
	plain, staked bool
	node          uint32
	gpus, cpus    int64
	rank          rank
	reach         int64 // no Recount of later time could change anything
}

// outline follows each change of a run, and each visit.
func (c *Collector) outline(r *Run) {
	if t := c.book.index.lodgerOf(r); t != nil {
		t.about = c.outlineOf(r)
	}
	c.unseenUntil = max(c.unseenUntil, r.unseenUntil())
}

// outlineOf takes a run with one node.
func (c *Collector) outlineOf(r *Run) outline {
	stay := r.Stays[0]
	if len(r.Stays) > 1 || stay.Folded != 0 || len(r.Folds)+len(r.Unsure) > 0 || r.Blurred != 0 || r.Undated.Length() > 0 {
		return outline{}
	}
	o := outline{plain: len(r.Stakings) == 0, node: stay.Nodes[0], rank: r.rankAt(stay.Priority), reach: c.reachOf(r)}
	for part, stake := range r.stakesIn(stay.Region) {
		o.plain, o.staked, o.gpus, o.cpus = part.Period == stay.Period, true, stake.GPUs, stake.CPUs
	}
	return o
}

// reachOf returns a time after which no period makes mayHaveCounted true.
func (c *Collector) reachOf(r *Run) int64 {
	if !r.Outranked {
		return Forever
	}
	reach := c.visited[r.Serial]
	for p := range r.countedTimes {
		reach = max(reach, p.Until)
	}
	if a := c.accounts[r.Serial]; a != nil {
		for _, q := range a.questions {
			reach = max(reach, q.Until)
		}
	}
	return reach
}

// plainRuns are those in some of the index's lists that ran in a period. They are valid until the next entry.
type plainRuns struct {
	Period
	lists  [][]lodger // by node
	count  int
	except *Run
}

func (p *plainRuns) all(yield func(*lodger) bool) {
	for _, list := range p.lists {
		for i := range list {
			if t := &list[i]; t.about.plain && t.Overlaps(p.Period) && t.run != p.except && !yield(t) {
				return
			}
		}
	}
}

// neighbourhood has the other runs that had any of a region.
type neighbourhood struct {
	plain  plainRuns
	others []*Run
	known  bool
}

// around returns a run's neighbours in a region.
func (c *Collector) around(r *Run, region Region) neighbourhood {
	mostLooks := looksPerWork * len(c.book.bySerial)
	found := c.book.index.search(region, mostLooks)
	if found.looks > mostLooks { // the index lists a large run many times
		found.others = append(found.others, slices.DeleteFunc(c.book.runs(), func(other *Run) bool { return other.lodges })...)
	}
	c.work += len(found.others) + (min(found.looks, mostLooks)+found.plain.count)/looksPerWork
	shares := func(s Stay) bool { return s.meets(region) }
	found.plain.except, found.others = r, slices.DeleteFunc(sortedOnce(found.others), func(other *Run) bool {
		return other == r || !other.Overlaps(region.Period) || !slices.ContainsFunc(other.places(), shares)
	})
	return neighbourhood{found.plain, found.others, !found.flooded}
}

// neighbours is around for a caller that reads every run. It returns false if they are not known.
func (c *Collector) neighbours(r *Run, region Region) (all []*Run, known bool) {
	near := c.around(r, region)
	c.work += near.plain.count
	return near.with(func(*lodger) bool { return true }), near.known
}

// with returns the others, and those of the plain runs that are wanted, in the order of their serials.
func (n *neighbourhood) with(wanted func(*lodger) bool) []*Run {
	runs := slices.Clip(n.others)
	for t := range n.plain.all {
		if wanted(t) {
			runs = append(runs, t.run)
		}
	}
	return sortedOnce(runs)
}

// nodes returns all that the neighbours have ever had.
func (n *neighbourhood) nodes() ranges.Set {
	var numbers []uint32
	for t := range n.plain.all {
		if len(numbers) == 0 || numbers[len(numbers)-1] != t.about.node {
			numbers = append(numbers, t.about.node)
		}
	}
	nodes := ranges.Of(numbers...)
	for _, other := range n.others {
		nodes = nodes.Union(other.allNodes())
	}
	return nodes
}

// mayShareWith reports whether a run has stakes, and so has any neighbour.
func (n *neighbourhood) mayShareWith(r *Run) bool {
	for t := range n.plain.all {
		if t.about.staked {
			return len(r.Stakings) > 0
		}
	}
	return slices.ContainsFunc(n.others, r.mayShareWith)
}

// outranking returns where the plain runs that have a stake, or else those that have none, outrank a run in some period. Periods that touch become one.
func (n *neighbourhood) outranking(own rank, within Period, staked bool) (list []Region) {
	first := 0 // of the present node's
	for t := range n.plain.all {
		if t.about.staked != staked || !t.Overlaps(within) || !t.about.rank.isAbove(own) {
			continue
		}
		p := t.common(within)
		if first < len(list) && list[first].Nodes[0] != t.about.node {
			first = len(list)
		}
		if i := slices.IndexFunc(list[first:], func(r Region) bool { return r.From <= p.Until && p.From <= r.Until }); i >= 0 {
			list[first+i].Period = list[first+i].covering(p)
		} else {
			list = append(list, Region{ranges.Of(t.about.node), p})
		}
	}
	return list
}
