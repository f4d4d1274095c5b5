package audit

import (
	"cmp"
	"slices"
	"sort"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// fillOrder is the order in which the ideal serves the priorities.
var fillOrder = [...]power.Priority{power.High, power.Normal, power.Low}

// nodeNow is one node at the time that a replay has reached.
type nodeNow struct {
	until                  int64 // nothing below changes before this, but for the floor
	demandUntil            int64
	demand, setting, bound int32
	floor, span            int32
	job                    int32 // -1 when idle
	levels                 int32 // how many have begun
	class                  power.Priority
}

func (n *nodeNow) want() int32 { return max(n.demand-n.floor, 0) }

func (n *nodeNow) draw() float64 { return float64(min(n.demand, n.bound)) }

// world is what every replay of a record shares.
type world struct {
	*auditor
	traces  []scenario.Trace
	changes []*change // of the cap and of floors, by the time applied
}

func (a *auditor) world() *world {
	w := &world{auditor: a, traces: a.Scenario.Traces(1, a.machine.Nodes)}
	for _, c := range a.saved {
		if c.do != scenario.Move {
			w.changes = append(w.changes, c)
		}
	}
	for _, c := range a.doubtful {
		if c.do == scenario.SetFloor {
			shown := *c
			shown.applied = a.firstCarried(c)
			w.changes = append(w.changes, &shown)
		}
	}
	slices.SortStableFunc(w.changes, func(x, y *change) int { return cmp.Compare(x.applied, y.applied) })
	return w
}

// firstCarried returns when a node first changed to a doubtful floor that no
// saved request accounts for. The ledger's one sum cannot tell requests apart.
func (a *auditor) firstCarried(c *change) int64 {
	first := never
	for _, node := range c.nodes {
		floor := a.sheets[node-1].Min
		for _, row := range a.Settings.Rows[node-1] {
			before := floor
			if floor = power.Watts(row.Floor); floor == c.watts && floor != before && row.TimeUS >= c.sent-a.slack &&
				!slices.ContainsFunc(a.floors[node-1], func(k claim) bool { return k.watts == floor && !k.isDoubtful() && k.holds(row.TimeUS) }) {
				first = min(first, row.TimeUS)
			}
		}
	}
	return first
}

// replay steps forward through a run, and keeps how far the ideal lifts each priority.
type replay struct {
	*world
	pending     []*change
	nodes       []nodeNow
	cap, floors power.Watts
	wants       [len(fillOrder)]wants   // by priority
	fraction    [len(fillOrder)]float64 // by priority: how much of its range a node may rise above its floor
}

func (w *world) replay() *replay {
	m := w.machine
	r := &replay{world: w, pending: w.changes, nodes: make([]nodeNow, m.Nodes), cap: m.Cap, floors: m.FirstFloors()}
	for i := range r.nodes {
		sheet := &w.sheets[i]
		r.nodes[i] = nodeNow{until: dawn, demandUntil: dawn, floor: int32(sheet.Min), span: int32(sheet.Span())}
	}
	return r
}

func (r *replay) count(n *nodeNow, by power.Watts) { r.wants[n.class].count(n.want(), n.span, by) }

// advance moves to a time that is not before the last.
func (r *replay) advance(at int64) {
	for ; len(r.pending) > 0 && r.pending[0].applied <= at; r.pending = r.pending[1:] {
		c := r.pending[0]
		if c.do == scenario.SetCap {
			r.cap = c.watts
		}
		for _, node := range c.nodes {
			n, floor := &r.nodes[node-1], min(max(c.watts, r.sheets[node-1].Min), r.sheets[node-1].Max)
			r.floors += floor - power.Watts(n.floor)
			r.count(n, -1)
			n.floor = int32(floor)
			r.count(n, +1)
		}
	}
	for i := range r.nodes {
		if n := &r.nodes[i]; at >= n.until {
			if at >= n.demandUntil {
				r.readDemand(n, &r.traces[i], at)
			}
			n.readLevel(r.levels[i], at)
		}
	}
	room := max(r.cap-r.floors, 0)
	for _, class := range fillOrder {
		r.fraction[class], room = r.wants[class].fill(room)
	}
}

func (r *replay) readDemand(n *nodeNow, trace *scenario.Trace, at int64) {
	r.count(n, -1)
	span := trace.Span(duration(at - r.zero))
	n.demand, n.job, n.class, n.demandUntil = int32(span.Demand), int32(span.Job), power.Normal, r.instant(span.Until)
	if span.Job >= 0 {
		n.class = r.Scenario.Jobs[span.Job].Class()
	}
	r.count(n, +1)
}

func (n *nodeNow) readLevel(levels []level, at int64) {
	if n.levels == 0 {
		n.levels = int32(sort.Search(len(levels), func(i int) bool { return levels[i].from > at }))
	}
	for int(n.levels) < len(levels) && levels[n.levels].from <= at {
		n.levels++
	}
	n.setting, n.bound, n.until = levels[n.levels-1].setting, levels[n.levels-1].bound, n.demandUntil
	if int(n.levels) < len(levels) {
		n.until = min(n.until, levels[n.levels].from)
	}
}

// ideal is what a node would draw under a controller that knew all and acted at once.
func (r *replay) ideal(n *nodeNow) float64 {
	if limit := float64(n.floor) + float64(r.fraction[n.class]*float64(n.span)); limit < float64(n.demand) {
		return limit
	}
	return float64(n.demand)
}
