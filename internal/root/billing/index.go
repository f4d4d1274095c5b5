package billing

import (
	"iter"
	"math/bits"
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
	wide    tenants[struct{}]
	lodgers [blockSize]*tenants[outline] // the runs that have only ever had one node, by that
	lodged  uint32                       // a bit for each node that has any
	running int                          // of both kinds

	revived []tenant[struct{}] // those of both that may have stakes where they have no stay; see unseenTime
}

// tenants are the runs in a block, or on a node.
type tenants[About any] struct {
	running []tenant[About]
	ended   []tenant[About] // in the order of Run.Closed
}

// tenant is a run in one block. It repeats what a search asks first, since each run lies elsewhere in memory.
type tenant[About any] struct {
	about  About
	run    *Run
	nodes  uint32 // a bit for each of the block's that it has ever had
	closed int64
	Period
}

type lodger = tenant[outline]

func (all *tenants[About]) listFor(r *Run) *[]tenant[About] {
	if r.Ended == 0 {
		return &all.running
	}
	return &all.ended
}

func (all *tenants[About]) add(r *Run, bits uint32) {
	list := all.listFor(r)
	*list = append(*list, tenant[About]{run: r, nodes: bits, closed: r.Closed, Period: r.Period})
}

// placeOf returns that of a run in its list.
func (all *tenants[About]) placeOf(r *Run) (place int) {
	list := *all.listFor(r)
	if r.Ended != 0 {
		place = len(list) - len(all.closedAfter(r.Closed-1))
	}
	for list[place].run != r {
		place++
	}
	return place
}

func (all *tenants[About]) remove(r *Run) {
	list := all.listFor(r)
	*list = withoutItem(*list, all.placeOf(r))
}

func (all *tenants[About]) closedAfter(at int64) []tenant[About] {
	return all.ended[sort.Search(len(all.ended), func(i int) bool { return all.ended[i].closed > at }):]
}

// since returns two lists, which have all that may have run after some time.
func (all *tenants[About]) since(at int64) [2][]tenant[About] {
	return [...][]tenant[About]{all.running, all.closedAfter(at)}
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
	if r.lodges = nodes.Size() == 1; r.lodges {
		r.lodging = nodes[0]
	}
	for n, bits := range eachBlock(nodes) {
		b := x[n]
		if b == nil {
			b = new(block)
			x[n] = b
		}
		b.add(r, bits)
		blocks = append(blocks, n)
	}
	r.blocks = ranges.Of(blocks...)
}

func (b *block) add(r *Run, bits uint32) {
	if r.Ended == 0 {
		b.running++
	}
	if r.EndGuessed || r.CopiedAt != 0 {
		b.revived = append(b.revived, tenant[struct{}]{run: r, nodes: bits})
	}
	if !r.lodges {
		b.wide.add(r, bits)
		return
	}
	if b.lodged&bits == 0 {
		b.lodgers[r.lodging%blockSize], b.lodged = new(tenants[outline]), b.lodged|bits
	}
	b.lodgers[r.lodging%blockSize].add(r, bits)
}

func (x index) remove(r *Run) {
	for n := range r.blocks.All {
		x[n].remove(r)
	}
	r.lodges = false
}

func (b *block) remove(r *Run) {
	if r.Ended == 0 {
		b.running--
	}
	b.revived = slices.DeleteFunc(b.revived, func(t tenant[struct{}]) bool { return t.run == r })
	if !r.lodges {
		b.wide.remove(r)
		return
	}
	place := r.lodging % blockSize
	if b.lodgers[place].remove(r); len(b.lodgers[place].running)+len(b.lodgers[place].ended) == 0 {
		b.lodgers[place], b.lodged = nil, b.lodged&^(1<<place)
	}
}

// lodgerOf returns a run's entry, or nil unless it is listed under one node.
func (x index) lodgerOf(r *Run) *lodger {
	if !r.lodges {
		return nil
	}
	all := x[r.lodging/blockSize].lodgers[r.lodging%blockSize]
	return &(*all.listFor(r))[all.placeOf(r)]
}

// revivedOn returns the runs that a recovery has brought back on any of some nodes, unless all their time has stays. It leaves out those that are not wanted.
func (x index) revivedOn(nodes ranges.Set, wanted func(*Run) bool) (runs []*Run) {
	for n, bits := range eachBlock(nodes) {
		if b := x[n]; b != nil {
			for _, t := range b.revived {
				if t.nodes&bits != 0 && wanted(t.run) {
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

// near returns the runs that have ever had any of a region's nodes, and ran in its time, or false if the search gives up.
func (x index) near(region Region) (runs []*Run, known bool) {
	found := x.search(region, Forever)
	for t := range found.plain.all {
		found.others = append(found.others, t.run)
	}
	return sortedOnce(found.others), !found.flooded
}

// finds are those of one search.
type finds struct {
	plain   plainRuns
	others  []*Run // once for each block
	looks   int    // at wide runs. Once that is too many, some of those are missing
	flooded bool   // so it has none
}

// search gives up on nodes that have had a flood of jobs since, as looking through those for each would take hours.
// It passes over the wide runs once it has looked at more than mostLooks.
func (x index) search(region Region, mostLooks int) finds {
	found := finds{plain: plainRuns{Period: region.Period}}
	for n, nodes := range eachBlock(region.Nodes) {
		b := x[n]
		if b == nil {
			continue
		}
		before := len(found.others) + found.plain.count
		found.addWide(b, nodes, region.Period, mostLooks)
		for rest := nodes & b.lodged; rest != 0; rest &= rest - 1 {
			found.addLodgers(b.lodgers[bits.TrailingZeros32(rest)], region.Period)
		}
		if len(found.others)+found.plain.count-before > b.running+blockSize*floodPerNode {
			return finds{flooded: true}
		}
	}
	return found
}

func (f *finds) addWide(b *block, nodes uint32, p Period, mostLooks int) {
	for _, list := range b.wide.since(p.From) {
		if f.looks += len(list); f.looks > mostLooks {
			return
		}
		for _, t := range list {
			if t.nodes&nodes != 0 && t.Overlaps(p) {
				f.others = append(f.others, t.run)
			}
		}
	}
}

func (f *finds) addLodgers(all *tenants[outline], p Period) {
	for _, list := range all.since(p.From) {
		before := f.plain.count
		for i := range list {
			switch t := &list[i]; {
			case !t.Overlaps(p):
			case t.about.plain:
				f.plain.count++
			default:
				f.others = append(f.others, t.run)
			}
		}
		if f.plain.count > before {
			f.plain.lists = append(f.plain.lists, list)
		}
	}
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
