package audit

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// fillOrder is the order in which the ideal serves the priorities.
var fillOrder = [...]power.Priority{power.High, power.Normal, power.Low}

// nodeNow is one node at the time that a replay has reached.
type nodeNow struct {
	until                  int64 // nothing below changes before this, but for the floor
	demandUntil            int64
	demand, setting, floor int32
	job                    int32 // -1 when idle
	rows                   int32 // how many have been written
	class                  power.Priority
}

func (n *nodeNow) want() int32 { return max(n.demand-n.floor, 0) }

func (n *nodeNow) draw() float64 { return float64(min(n.demand, n.setting)) }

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
		floor := a.machine.Min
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

// replay steps forward through a run, and keeps the ideal's water levels.
type replay struct {
	*world
	pending     []*change
	nodes       []nodeNow
	cap, floors power.Watts
	wants       [len(fillOrder)][]int32 // by priority, how many nodes want each number of watts above their floor
	members     [len(fillOrder)]int32   // by priority
	level       [len(fillOrder)]float64 // by priority, above the floor
}

func (w *world) replay() *replay {
	m := w.machine
	r := &replay{world: w, pending: w.changes, nodes: make([]nodeNow, m.Nodes), cap: m.Cap, floors: m.Min * power.Watts(m.Nodes)}
	for class := range r.wants {
		r.wants[class] = make([]int32, m.Max+1)
	}
	for i := range r.nodes {
		r.nodes[i] = nodeNow{until: dawn, demandUntil: dawn, floor: int32(m.Min)}
		r.count(&r.nodes[i], +1)
	}
	return r
}

func (r *replay) count(n *nodeNow, by int32) {
	r.wants[n.class][n.want()] += by
	r.members[n.class] += by
}

// advance moves to a time that is not before the last.
func (r *replay) advance(at int64) {
	for ; len(r.pending) > 0 && r.pending[0].applied <= at; r.pending = r.pending[1:] {
		c := r.pending[0]
		if c.do == scenario.SetCap {
			r.cap = c.watts
		}
		for _, node := range c.nodes {
			n, floor := &r.nodes[node-1], min(max(c.watts, 0), r.machine.Max)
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
			r.readSetting(n, r.Settings.Rows[i], at)
		}
	}
	room := max(r.cap-r.floors, 0)
	for _, class := range fillOrder {
		r.level[class], room = fill(r.wants[class], r.members[class], room)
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

func (r *replay) readSetting(n *nodeNow, rows []record.Row, at int64) {
	if n.rows == 0 {
		n.rows = int32(sort.Search(len(rows), func(i int) bool { return rows[i].TimeUS > at }))
	}
	for int(n.rows) < len(rows) && rows[n.rows].TimeUS <= at {
		n.rows++
	}
	n.setting, n.until = int32(r.machine.Min), n.demandUntil
	if n.rows > 0 {
		row := &rows[n.rows-1]
		if n.setting = int32(row.At(at)); row.UntilUS > at {
			n.until = min(n.until, row.UntilUS)
		}
	}
	if int(n.rows) < len(rows) {
		n.until = min(n.until, rows[n.rows].TimeUS)
	}
}

// fill raises one level over nodes, counted by what they want, until room is
// spent or none wants more. It returns the level and the room left.
func fill(wants []int32, nodes int32, room power.Watts) (float64, power.Watts) {
	rising := power.Watts(nodes - wants[0])
	for level := 0; rising > 0; level++ {
		if room < rising {
			return float64(level) + float64(room)/float64(rising), 0
		}
		room -= rising
		rising -= power.Watts(wants[level+1])
	}
	return math.Inf(1), room
}

// ideal is what a node would draw under a controller that knew all and acted at once.
func (r *replay) ideal(n *nodeNow) float64 {
	if limit := float64(n.floor) + r.level[n.class]; limit < float64(n.demand) {
		return limit
	}
	return float64(n.demand)
}
