package billing

import (
	"iter"
	"slices"
	"sort"

	"wattlease/internal/base/ranges"
)

// blockSize is how many neighbouring nodes share one list of runs. Each has a bit of a uint32.
const blockSize = 32

// floodPerNode is how many ended jobs a region may overlap, for each node of a block, before it is given up.
const floodPerNode = 128

// index finds the runs that may have had some nodes at some time.
type index map[uint32]*block

type block struct {
	running []tenant
	ended   []tenant // in the order of Run.Closed
	revived []tenant // those of both that may have stakes where they have no stay; see unseenTime
}

// tenant is a run in one block. It repeats what a search asks first, since each run lies elsewhere in memory.
type tenant struct {
	run    *Run
	nodes  uint32 // a bit for each of the block's that it has ever had
	closed int64
	Period
}

// eachBlock yields the number of each block that has any of the nodes, and a bit for each of those.
func eachBlock(nodes ranges.Set) iter.Seq2[uint32, uint32] {
	return func(yield func(number, bits uint32) bool) {
		var number, bits uint32
		for n, end := range nodes.Runs {
			for n < end {
				if n/blockSize != number {
					if bits != 0 && !yield(number, bits) {
						return
					}
					number, bits = n/blockSize, 0
				}
				count := min(end-n, blockSize-n%blockSize)
				bits |= (1<<count - 1) << (n % blockSize)
				n += count
			}
		}
		if bits != 0 {
			yield(number, bits)
		}
	}
}

func (b *block) listFor(r *Run) *[]tenant {
	if r.Ended == 0 {
		return &b.running
	}
	return &b.ended
}

// allNodes returns those that the run has ever had.
func (r *Run) allNodes() (nodes ranges.Set) {
	for _, s := range r.Stays {
		nodes = nodes.Union(s.Nodes)
	}
	return nodes
}

func (x index) add(r *Run) {
	nodes := r.allNodes()
	blocks := make([]uint32, 0, nodes.Size()/blockSize+1)
	for n, bits := range eachBlock(nodes) {
		b := x[n]
		if b == nil {
			b = new(block)
			x[n] = b
		}
		list := b.listFor(r)
		*list, blocks = append(*list, tenant{r, bits, r.Closed, r.Period}), append(blocks, n)
		if r.EndGuessed || r.CopiedAt != 0 {
			b.revived = append(b.revived, tenant{run: r, nodes: bits})
		}
	}
	r.blocks = ranges.Of(blocks...)
}

func (x index) remove(r *Run) {
	for n := range r.blocks.All {
		list := x[n].listFor(r)
		*list = withoutItem(*list, slices.IndexFunc(*list, func(t tenant) bool { return t.run == r }))
		x[n].revived = slices.DeleteFunc(x[n].revived, func(t tenant) bool { return t.run == r })
	}
}

// revivedOn returns the runs that a recovery has brought back on any of some nodes, unless all their time has stays.
func (x index) revivedOn(nodes ranges.Set) (runs []*Run) {
	for n, bits := range eachBlock(nodes) {
		if b := x[n]; b != nil {
			for _, t := range b.revived {
				if t.nodes&bits != 0 {
					runs = append(runs, t.run)
				}
			}
		}
	}
	return sortedOnce(runs)
}

// weight is about in proportion to the memory that a run takes.
func (r *Run) weight() int {
	weight := 10 + r.blocks.Size()/8 + len(r.Members)/100
	for _, s := range r.Stays {
		weight += 2 + len(s.Nodes)/16
	}
	for _, s := range r.Stakings {
		weight += len(s.Stakes) / 2
	}
	return weight
}

// near returns the runs that have ever had any of a region's nodes, and ran in its time, and how many it has looked at.
// It gives up on nodes that have had a flood of jobs since, as looking through those for each would take hours.
// It stops, with no runs, once it would look at more than mostLooks.
func (x index) near(region Region, mostLooks int) (runs []*Run, looks int, ok bool) {
	for n, bits := range eachBlock(region.Nodes) {
		b := x[n]
		if b == nil {
			continue
		}
		recent := b.ended[sort.Search(len(b.ended), func(i int) bool { return b.ended[i].closed > region.From }):]
		before := len(runs)
		for _, list := range [...][]tenant{b.running, recent} {
			if looks += len(list); looks > mostLooks {
				return nil, looks, true
			}
			for _, t := range list {
				if t.nodes&bits != 0 && t.Overlaps(region.Period) {
					runs = append(runs, t.run)
				}
			}
		}
		if len(runs)-before > len(b.running)+blockSize*floodPerNode {
			return nil, looks, false
		}
	}
	return sortedOnce(runs), looks, true
}

func withoutRun(list []*Run, r *Run) []*Run { return withoutItem(list, slices.Index(list, r)) }

// withoutItem is quick for the first of a list, which is the usual case. A list that it empties keeps its room.
func withoutItem[T any](list []T, i int) []T {
	if i == 0 && len(list) > 1 {
		clear(list[:1])
		return list[1:]
	}
	return slices.Delete(list, i, i+1)
}
