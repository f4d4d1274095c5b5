package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"wattlease/internal/base/cache"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// nodeNow is one node at the time that a replay has reached.
type nodeNow struct {
	reuse.Node
	until       int64 // only the floor and the ideal change before this
	demandUntil int64
	setting     int32
	levels      int32 // how many have begun

	demand, unhindered lockstep.Cursor
}

// sampler is what every replay of a record shares: the demand, and the changes that move the ideal.
type sampler struct {
	*auditor
	rule    *reuse.Rule
	demand  *lockstep.Run
	changes []*change     // of the cap, limits and floors, by the time applied
	idle    []power.Watts // by node
	hangs   [][]interval  // by node
}

func (a *auditor) sampler() *sampler {
	w := &sampler{auditor: a, rule: reuse.NewRule(a.wiring, a.sheets), demand: a.replayWork()}
	for i, trace := range a.Scenario.Traces(1, a.machine.Nodes) {
		w.idle, w.hangs = append(w.idle, trace.Idle()), append(w.hangs, a.hangsOf(i+1))
	}
	for _, c := range slices.Concat(a.saved, a.shownFloors(), a.adopted) {
		if c.do != scenario.Move {
			w.changes = append(w.changes, c)
		}
	}
	slices.SortStableFunc(w.changes, byApplied)
	return w
}

func byApplied(x, y *change) int { return cmp.Compare(x.applied, y.applied) }

func (a *auditor) hangsOf(node int) (times []interval) {
	for i := range a.faults {
		if f := &a.faults[i]; f.do == scenario.Hang && f.target.nodes[node] {
			times = append(times, f.interval)
		}
	}
	return times
}

// shownFloors returns the doubtful floors, each applied when a node first shows it.
func (a *auditor) shownFloors() (all []*change) {
	for _, c := range a.doubtful {
		if c.do == scenario.SetFloor {
			shown := *c
			shown.applied = a.firstCarried(c)
			all = append(all, &shown)
		}
	}
	return all
}

// firstCarried returns when a node first changed to a doubtful floor that no
// saved request accounts for. The ledger's one sum cannot tell requests apart.
func (a *auditor) firstCarried(c *change) int64 {
	first := never
	for _, node := range c.nodes {
		before := a.sheets[node-1].Min
		for _, row := range a.Settings.Rows[node-1] {
			floor := power.Watts(row.Floor)
			changesToIt := floor == c.watts && floor != before && row.TimeUS >= c.sent-a.clockError
			isSaved := func(k claim) bool { return k.watts == floor && !k.isDoubtful() && k.holds(row.TimeUS) }
			if changesToIt && !slices.ContainsFunc(a.floors[node-1], isSaved) {
				first = min(first, row.TimeUS)
			}
			before = floor
		}
	}
	return first
}

// replay steps forward through a run, and keeps every node's ideal.
type replay struct {
	*sampler
	pending []*change
	nodes   []nodeNow
	asSaved []power.Watts // the cap and the limits, by circuit
	gauge   *reuse.Gauge
	changed []int // scratch space

	unhindered bool // it also reads what nodes would demand if none waited
	told       bool // its owner keeps the demand in synchronous jobs up to date
}

func (w *sampler) replay() *replay {
	r := &replay{sampler: w, pending: w.changes, nodes: make([]nodeNow, w.machine.Nodes), asSaved: w.firstLimits()}
	nodes := make([]*reuse.Node, len(r.nodes))
	for i := range r.nodes {
		sheet := &w.sheets[i]
		r.nodes[i] = nodeNow{until: longAgo, demandUntil: longAgo}
		r.nodes[i].Floor, r.nodes[i].Span, r.nodes[i].Idle = int32(sheet.Min), int32(sheet.Span()), int32(w.idle[i])
		r.nodes[i].Lowest, nodes[i] = int32(sheet.Min), &r.nodes[i].Node
	}
	for number, hall := range w.machine.Halls {
		for _, node := range hall.Nodes {
			r.nodes[node-1].Hall = int32(number)
		}
	}
	r.gauge = w.rule.NewGauge(nodes)
	return r
}

func (r *replay) cap() power.Watts { return r.asSaved[scenario.WholeMachine] }

// advance moves to a time that is not before the last.
func (r *replay) advance(at int64) {
	r.read(at)
	r.gauge.Solve(r.asSaved)
}

// read is advance, but leaves the ideals as they were.
func (r *replay) read(at int64) {
	for ; len(r.pending) > 0 && r.pending[0].applied <= at; r.pending = r.pending[1:] {
		c := r.pending[0]
		if c.setsLimit() {
			r.asSaved[c.circuit] = c.watts
		}
		for _, node := range c.nodes {
			r.nodes[node-1].Floor = int32(min(max(c.watts, r.sheets[node-1].Min), r.sheets[node-1].Max))
		}
	}
	r.changed = r.changed[:0]
	for i := range r.nodes {
		if at >= r.nodes[i].until {
			r.changed = append(r.changed, i)
		}
	}
	for some := range slices.Chunk(r.changed, 64) {
		for _, i := range some {
			cache.Warm(&r.levels[i][min(int(r.nodes[i].levels), len(r.levels[i])-1)])
		}
		for _, i := range some {
			n := &r.nodes[i]
			if at >= n.demandUntil {
				r.readDemand(i, duration(at-r.zero))
			}
			n.readLevel(r.levels[i], at)
			n.readHangs(r.hangs[i], at)
		}
	}
}

func (r *replay) readDemand(node int, at time.Duration) {
	n := &r.nodes[node]
	span := r.demand.SpanFrom(&n.demand, node, at)
	if int32(span.Job) != n.Job || n.demandUntil == longAgo {
		r.readJob(node, span.Job)
	}
	n.Demand, n.demandUntil = int32(span.Demand), r.instant(span.Until)
	if n.Synchronous && r.told {
		n.demandUntil = r.instant(r.Scenario.Jobs[span.Job].End)
	}
	if n.Synchronous && r.unhindered {
		unhindered := r.demand.Unhindered(&n.unhindered, node, at)
		n.Unhindered, n.demandUntil = int32(unhindered.Demand), min(n.demandUntil, r.instant(unhindered.Until))
	}
}

func (r *replay) readJob(node, number int) {
	n := &r.nodes[node]
	n.Job, n.Class, n.Synchronous = int32(number), power.Normal, false
	n.Min, n.Max, n.Lockstep = 0, 0, false
	if number >= 0 {
		job := &r.Scenario.Jobs[number]
		n.Class, n.Synchronous, n.Lockstep = job.Class(), job.Synchronous(), job.Range.Lockstep
		n.Min, n.Max = int32(min(job.Range.Min, r.sheets[node].Max)), int32(min(job.Range.Max, math.MaxInt32))
	}
}

// readHangs follows readLevel.
func (n *nodeNow) readHangs(hangs []interval, at int64) {
	n.Hung = 0
	for _, hang := range hangs {
		if hang.holds(at) {
			n.Hung, n.until = n.setting, min(n.until, hang.to)
		} else if at < hang.from {
			n.until = min(n.until, hang.from)
		}
	}
}

func (n *nodeNow) readLevel(levels []level, at int64) {
	if n.levels == 0 {
		n.levels = int32(sort.Search(len(levels), func(i int) bool { return levels[i].from > at }))
	}
	for int(n.levels) < len(levels) && levels[n.levels].from <= at {
		n.levels++
	}
	n.setting, n.Bound, n.until = levels[n.levels-1].setting, levels[n.levels-1].bound, n.demandUntil
	if int(n.levels) < len(levels) {
		n.until = min(n.until, levels[n.levels].from)
	}
}
