package baseline

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// node is all that a controller knows of one.
type node struct {
	floor, setting, want power.Watts
	class                power.Priority
	next                 power.Watts // the setting being worked out
}

// play is a controller's run through a scenario.
type play struct {
	Controller
	Tuning
	*record.Record
	machine *scenario.Machine
	traces  []scenario.Trace
	events  []scenario.Event // still to come
	cap     power.Watts
	nodes   []node
	groups  [][]node      // that each divide their own budget
	budgets []power.Watts // of the groups
	stale   bool          // a request has changed what there is to divide
}

// Play runs a controller through a scenario, and returns its settings and requests.
func (c Controller) Play(s *scenario.Scenario, tuning Tuning) *record.Record {
	m := &s.Machine
	p := &play{
		Controller: c, Tuning: tuning, Record: record.New(s), machine: m,
		traces: s.Traces(1, m.Nodes), events: s.Events, cap: m.Cap, nodes: make([]node, m.Nodes),
	}
	p.Run.EndUS = s.Duration.Microseconds()
	p.Settings.EnclaveIndex("")
	for i := range p.nodes {
		p.nodes[i].floor = m.Min
	}
	p.groups = [][]node{p.nodes}
	if c.Rebalance > 0 {
		p.groups = slices.Collect(slices.Chunk(p.nodes, m.EnclaveSize))
	}
	p.budgets = make([]power.Watts, len(p.groups))
	p.splitEqually(0)
	for now := time.Duration(0); now < s.Duration; now += device.SensorPeriod {
		p.takeRequests(now)
		p.step(now)
	}
	return p.Record
}

func (p *play) step(now time.Duration) {
	if p.Poll == 0 {
		if p.stale {
			p.splitEqually(now)
		}
		return
	}
	// The first poll comes with the first reading that shows the jobs.
	since := now - device.SensorPeriod
	polls := since >= 0 && since%p.Poll == 0
	if polls || p.Peak {
		p.sense(now)
	}
	if !polls {
		return
	}
	if p.stale || p.Rebalance == 0 || since%p.Rebalance == 0 {
		divide(p.nodes, p.cap, p.machine.Max)
		for g, group := range p.groups {
			p.budgets[g] = sum(group, func(n *node) power.Watts { return n.next })
		}
	} else {
		for g, group := range p.groups {
			divide(group, p.budgets[g], p.machine.Max)
		}
	}
	p.write(now)
}

func (p *play) splitEqually(now time.Duration) {
	divide(p.nodes, p.cap, p.machine.Max) // no node wants anything, so all is spare
	p.write(now)
}

// sense is the only use of demand, and keeps of it just what a sensor gives. The
// priority is what the job's start notice said.
func (p *play) sense(now time.Duration) {
	for i := range p.nodes {
		n, span := &p.nodes[i], p.traces[i].Span(now)
		draw, throttled := min(span.Demand, n.setting), span.Demand > n.setting
		want := draw + p.Margin
		if throttled {
			want = draw + p.Raise
		}
		if n.want, n.class = max(n.want, min(want, p.machine.Max)), power.Normal; p.Priorities && span.Job >= 0 {
			n.class = p.Scenario.Jobs[span.Job].Class()
		}
	}
}

func (p *play) write(now time.Duration) {
	for i := range p.nodes {
		n := &p.nodes[i]
		if n.next != n.setting {
			row := record.Row{TimeUS: now.Microseconds(), UntilUS: math.MaxInt64, Cap: int32(n.next), Floor: int32(n.floor)}
			p.Settings.Rows[i] = append(p.Settings.Rows[i], row)
		}
		n.setting, n.want = n.next, 0
	}
	p.stale = false
}

// takeRequests saves each cap and floor that fits. Moves and faults are ignored.
func (p *play) takeRequests(now time.Duration) {
	for ; len(p.events) > 0 && p.events[0].At <= now; p.events = p.events[1:] {
		e, limit := &p.events[0], p.cap
		if e.Do == scenario.SetCap {
			limit = e.Cap
		} else if e.Do != scenario.SetFloor || e.Floor < p.machine.Min || e.Floor > p.machine.Max {
			continue
		}
		floors := sum(p.nodes, func(n *node) power.Watts { return n.floor })
		for _, number := range e.Nodes {
			floors += e.Floor - p.nodes[number-1].floor
		}
		if floors > limit {
			continue
		}
		for _, number := range e.Nodes {
			p.nodes[number-1].floor = e.Floor
		}
		p.cap, p.stale = limit, true
		q := record.NewRequest(p.machine, e, e.At.Microseconds())
		q.Outcome, q.SavedUS, q.Revision = scenario.OK, new(q.SentUS), new(uint64(len(p.Requests)+1))
		p.Requests = append(p.Requests, q)
	}
}
