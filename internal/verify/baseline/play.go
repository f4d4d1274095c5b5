package baseline

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/verify/lockstep"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// splitPoll is how often an equal split looks for a new cap or floor.
const splitPoll = 50 * time.Millisecond

// play is a controller's run through a scenario.
type play struct {
	Controller
	Tuning
	*record.Record
	machine *scenario.Machine
	demand  *lockstep.Run
	events  []scenario.Event // still to come
	wiring  *scenario.Wiring
	nodes   []node
	whole   group   // with the cap and the limits as last saved
	groups  []group // that each divide their own budgets between two rebalances
	stale   bool    // a request has changed what there is to divide
	behind  bool    // some node has not been asked for its target
	lowered bool    // a limit has fallen since the last cuts, so the next ones are outside the budgets of writes
}

// Play runs a controller through a scenario, and returns its settings and requests.
func (c Controller) Play(s *scenario.Scenario, tuning Tuning) *record.Record {
	return c.play(s, tuning).Record
}

func (c Controller) play(s *scenario.Scenario, tuning Tuning) *play {
	p := newPlay(c, s, tuning)
	period := cmp.Or(c.Poll, splitPoll)
	first, retries := p.timing(period)
	for since := time.Duration(0); first+since < s.Duration; since += period {
		now := clock.Time(first + since)
		p.workUntil(now)
		p.takeRequests(first + since)
		p.followCeiling(first + since)
		p.poll(now, c.Rebalance == 0 || since%c.Rebalance == 0)
		for _, retry := range retries {
			p.senseUntil(now, retry)
			p.write(now.Add(retry))
		}
		p.senseUntil(now, period)
	}
	p.workUntil(clock.Time(s.Duration))
	for i := range p.nodes {
		p.nodes[i].advance(clock.Time(s.Duration))
	}
	return p
}

// workUntil plays the synchronous jobs' ticks that begin before a time.
func (p *play) workUntil(end clock.Time) {
	for !p.demand.Over() && p.demand.Now() < min(time.Duration(end), p.Scenario.Duration) {
		at := clock.Time(p.demand.Now())
		p.demand.Step(func(i int) float64 {
			p.nodes[i].advance(at)
			return float64(p.nodes[i].device.Bound(at))
		})
	}
}

func newPlay(c Controller, s *scenario.Scenario, tuning Tuning) *play {
	m := &s.Machine
	p := &play{Controller: c, Tuning: tuning, Record: record.New(s), machine: m, demand: lockstep.New(s), events: s.Events, wiring: m.Wiring()}
	p.Run.EndUS = s.Duration.Microseconds()
	p.Settings.EnclaveIndex("")
	for i := range m.Nodes {
		p.nodes = append(p.nodes, newNode(i+1, m.Sheet(i+1), p.demand.Demand(i, 0), &p.Settings.Rows[i]))
	}
	p.whole = p.newGroup(0, m.Nodes)
	p.breakerOf(scenario.WholeMachine).limit = m.Cap
	for i, circuit := range m.Circuits {
		p.breakerOf(i + 1).limit = circuit.Limit
	}
	for first := 0; c.Rebalance > 0 && first < m.Nodes; first += m.EnclaveSize {
		p.groups = append(p.groups, p.newGroup(first, m.EnclaveSize))
	}
	p.followCeiling(0)
	p.whole.divide() // no node wants anything yet, so all is spare
	for i := range p.nodes {
		p.nodes[i].start()
	}
	return p
}

// timing returns the time of the first poll, which comes with the first reading that shows the
// jobs, and the times after each poll at which cuts have settled and raises are worth trying.
func (p *play) timing(period time.Duration) (first time.Duration, retries []time.Duration) {
	first = p.Scenario.Duration
	times := map[time.Duration]bool{0: true}
	for i := range p.nodes {
		n := &p.nodes[i]
		first, times[n.freeing()%period] = min(first, max(n.sheet.Sample, n.sheet.Window)), true
	}
	return first, slices.Sorted(maps.Keys(times))
}

// poll sets every node's target.
func (p *play) poll(now clock.Time, rebalance bool) {
	if p.Poll == 0 && !p.stale {
		return
	}
	if p.Poll > 0 {
		p.learnWants(now)
	}
	if p.stale || rebalance {
		p.whole.divide()
		p.setBudgets()
	} else {
		for _, g := range p.groups {
			g.divide()
		}
	}
	p.stale, p.behind = false, true
}

// learnWants takes each node's priority from its job's start notice.
func (p *play) learnWants(now clock.Time) {
	for i := range p.nodes {
		n := &p.nodes[i]
		n.sense(now, p.Tuning)
		n.decide(p.Tuning)
		n.class, n.sensed = power.Normal, 0
		if job := p.demand.Span(i, time.Duration(now)).Job; p.Priorities && job >= 0 {
			n.class = p.Scenario.Jobs[job].Class()
		}
	}
}

// senseUntil takes the samples that fall before some time after a poll, if they are heeded. The jobs work until then.
func (p *play) senseUntil(poll clock.Time, end time.Duration) {
	p.workUntil(poll.Add(end))
	if p.Poll == 0 || p.Memory == 0 {
		return
	}
	for i := range p.nodes {
		for n := &p.nodes[i]; n.sensed+n.sheet.Sample < end; {
			n.sensed += n.sheet.Sample
			n.sense(poll.Add(n.sensed), p.Tuning)
		}
	}
}

// write cuts nodes to their targets, and raises others as far as settled watts go.
func (p *play) write(now clock.Time) {
	if !p.behind {
		return
	}
	for i := range p.nodes {
		n := &p.nodes[i]
		n.advance(now)
		p.cut(now, n)
		n.account(now)
	}
	p.fitCeiling(now)
	p.behind, p.lowered = false, false
	for i, afforded := range p.whole.afford() {
		n := &p.nodes[i]
		p.raise(now, n, min(afforded.watts, n.target))
		p.behind = p.behind || n.asked != n.target
	}
}

// takeRequests saves each cap, limit and floor that fits. Moves and faults are ignored.
func (p *play) takeRequests(now time.Duration) {
	for ; len(p.events) > 0 && p.events[0].At <= now; p.events = p.events[1:] {
		e := &p.events[0]
		if !p.save(e) {
			continue
		}
		q := record.NewRequest(p.machine, e, e.At.Microseconds())
		q.Outcome, q.SavedUS, q.Revision = scenario.OK, new(q.SentUS), new(uint64(len(p.Requests)+1))
		p.Requests, p.stale = append(p.Requests, q), true
	}
}

// save makes a change, and reports whether it could.
func (p *play) save(e *scenario.Event) bool {
	switch e.Do {
	case scenario.SetCap:
		return e.Cap <= p.Scenario.Feed() && (len(p.Ceilings) > 0 || p.setLimit(scenario.WholeMachine, e.Cap))
	case scenario.SetLimit:
		circuit, known := p.machine.CircuitNumbers()[e.Circuit]
		return known && p.setLimit(circuit, e.Limit)
	case scenario.SetFloor:
		return p.setFloor(e.Nodes, e.Floor)
	}
	return false
}

func (p *play) floorsUnder(b *breaker) power.Watts {
	return p.whole.sum(b, func(n *node) power.Watts { return n.floor })
}

func (p *play) setLimit(circuit int, limit power.Watts) bool {
	b := p.breakerOf(circuit)
	if p.floorsUnder(b) > limit {
		return false
	}
	b.limit, p.lowered = limit, p.lowered || limit < b.limit
	return true
}

func (p *play) setFloor(numbers []int, floor power.Watts) bool {
	rises := make([]power.Watts, len(p.whole.breakers)) // by circuit
	for _, number := range numbers {
		n := &p.nodes[number-1]
		if floor < n.sheet.Min || floor > n.sheet.Max {
			return false
		}
		for circuit := range p.wiring.Around(number) {
			rises[circuit] += floor - n.floor
		}
	}
	if slices.ContainsFunc(p.whole.breakers, func(b breaker) bool { return p.floorsUnder(&b)+rises[b.circuit] > b.limit }) {
		return false
	}
	for _, number := range numbers {
		p.nodes[number-1].floor = floor
	}
	return true
}
