package billing

import (
	"slices"
	"sort"

	"wattlease/internal/base/ranges"
)

// blockSize is how many neighbouring nodes share one list of runs.
const blockSize = 32

// floodPerNode is how many jobs a node may have ended since some time, before that time is given up.
const floodPerNode = 128

// index finds the runs that may have had some nodes at some time.
type index map[uint32]*block

type block struct {
	running []*Run
	ended   []*Run // in the order of Run.Closed
}

func blocksOf(nodes ranges.Set) ranges.Set {
	var blocks []uint32
	for first, end := range nodes.Runs {
		for n := first / blockSize; n <= (end-1)/blockSize; n++ {
			blocks = append(blocks, n)
		}
	}
	return ranges.Of(blocks...)
}

func (b *block) listFor(r *Run) *[]*Run {
	if r.Ended == 0 {
		return &b.running
	}
	return &b.ended
}

func (x index) add(r *Run) {
	var nodes ranges.Set
	for _, s := range r.Stays {
		nodes = nodes.Union(s.Nodes)
	}
	r.blocks = blocksOf(nodes)
	for n := range r.blocks.All {
		if x[n] == nil {
			x[n] = new(block)
		}
		list := x[n].listFor(r)
		*list = append(*list, r)
	}
}

func (x index) remove(r *Run) {
	for n := range r.blocks.All {
		list := x[n].listFor(r)
		*list = withoutRun(*list, r)
	}
}

// weight is about in proportion to the memory that a run takes.
func (r *Run) weight() int {
	weight := 10 + r.blocks.Size()/8 + len(r.Members)/100
	for _, s := range r.Stays {
		weight += 2 + len(s.Nodes)/16
	}
	return weight
}

// near returns lists with every run that has any of a region, and some others. A run may be in several.
// It gives up on nodes that have had a flood of jobs since, as looking through those for each would take hours.
func (x index) near(region Region) (lists [][]*Run, ok bool) {
	for n := range blocksOf(region.Nodes).All {
		b := x[n]
		if b == nil {
			continue
		}
		recent := b.ended[sort.Search(len(b.ended), func(i int) bool { return b.ended[i].Closed > region.From }):]
		if len(recent) > blockSize*floodPerNode {
			return nil, false
		}
		lists = append(lists, b.running, recent)
	}
	return lists, true
}

// withoutRun is quick for the first of a list, which is the usual case.
func withoutRun(list []*Run, r *Run) []*Run {
	i := slices.Index(list, r)
	if i == 0 {
		list[0] = nil
		return list[1:]
	}
	return slices.Delete(list, i, i+1)
}
