package sim

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// demandNoDebts applies the auditor's rule of 10 s in any 20 to a cluster that serves its clients, with now as
// its time zero. A faulty node makes the time unhealthy for its job and for the machine's sum.
func (c *checker) demandNoDebts(faulty *node) {
	m := c.survey(faulty)
	if c.failure != nil || len(m.machines) == 0 {
		return
	}
	judge := m.rule.NewJudge(len(m.jobs), func(job int, _, _ time.Duration) bool {
		return faulty == nil || job != reuse.Machine && job != m.faultyJob
	})
	for end := c.now.Add(m.rule.Memory + reuse.Window); c.now < end && c.failure == nil; {
		var tick reuse.Tick
		for ; !tick.Full(); c.run(reuse.SamplePeriod) {
			m.sample(c.log.state, &tick)
		}
		if !slices.Equal(m.machines, c.leased(faulty)) { // a removal has ended, or a lease has passed on
			c.demandNoDebts(faulty)
			return
		}
		if judge.Add(&tick); len(judge.Breaches) > 0 {
			b, who := judge.Breaches[0], "the machine"
			if b.Job != reuse.Machine {
				who = m.jobs[b.Job]
			}
			c.missWatts("%s: %s: %s", who, b.What, c.potentials())
			return
		}
	}
}

// surveyed is a cluster as the rule sees it: the machines that have leases, their jobs and their circuits.
type surveyed struct {
	machines []*node
	// nodes are the machines, and then a stand-in for each limit. It takes the floors that are reserved
	// right under that limit for machines with no lease, and wants no more.
	nodes     []*reuse.Node
	jobs      []string // a node that is in no job has an unannounced one of its own, under its name
	faultyJob int
	limits    []*watchedLimit // the cap, then the circuits that have any of the nodes
	wiring    *scenario.Wiring
	rule      *reuse.Rule
	gauge     *reuse.Gauge
}

// leased lists the machines that have their nodes' leases. A faulty machine counts unless another
// has the lease, since the ideal is what each node would get if no fault had happened.
func (c *checker) leased(faulty *node) []*node {
	s := c.log.state
	machines := slices.DeleteFunc(slices.Clone(c.world.nodes), func(n *node) bool {
		_, own := n.reserve(s)
		return own == nil
	})
	if faulty != nil && s.Node(faulty.name) != nil && !slices.ContainsFunc(machines, func(n *node) bool { return n.name == faulty.name }) {
		machines = append(machines, faulty)
	}
	return machines
}

func (c *checker) survey(faulty *node) *surveyed {
	m := &surveyed{machines: c.leased(faulty), faultyJob: reuse.Machine, limits: c.limits[:1:1]}
	var sheets []datasheet.Sheet
	for _, n := range m.machines {
		saved := c.log.state.Node(n.name)
		job := *cmp.Or(saved.Job(), &state.Job{Name: n.name})
		if !slices.Contains(m.jobs, job.Name) {
			m.jobs = append(m.jobs, job.Name)
		}
		seen := &reuse.Node{Job: int32(slices.Index(m.jobs, job.Name))}
		seen.Span, seen.Class = int32(max(saved.Range().Span(), 1)), job.Priority
		asked := askedOf(saved)
		seen.Min, seen.Max = int32(min(asked.Min, saved.Range().Max)), int32(asked.Max)
		if faulty != nil && n.name == faulty.name {
			m.faultyJob = int(seen.Job)
		}
		m.nodes = append(m.nodes, seen)
		sheets = append(sheets, datasheet.Sheet{Range: saved.Range(), Device: n.sheet.Device})
	}
	var circuits []scenario.Circuit
	for _, l := range c.limits[1:] {
		var inside []int
		for i, n := range m.machines {
			if l.has(n.name) {
				inside = append(inside, i+1)
			}
		}
		if len(inside) > 0 {
			circuits, m.limits = append(circuits, scenario.Circuit{Nodes: inside}), append(m.limits, l)
		}
	}
	var err error
	if m.wiring, err = scenario.Nest(len(m.nodes), circuits); err != nil {
		c.fail("cap_change", "the circuits that were saved do not nest: %v", c.circuits())
		return m
	}
	for circuit := range m.limits {
		m.nodes, sheets = append(m.nodes, &reuse.Node{Job: -1}), append(sheets, datasheet.Sheet{Device: datasheet.Ideal})
		m.wiring.Innermost = append(m.wiring.Innermost, circuit)
	}
	m.rule = reuse.NewRule(m.wiring, sheets)
	m.gauge = m.rule.NewGauge(m.nodes)
	return m
}

// sample adds this instant to a tick.
func (m *surveyed) sample(s *state.State, tick *reuse.Tick) {
	limits, unleased := make([]power.Watts, len(m.limits)), make([]power.Watts, len(m.limits))
	for c, l := range m.limits {
		books := l.ledger(s)
		limits[c] = books.limit
		if unleased[c] += books.lowest; c != scenario.WholeMachine {
			unleased[m.wiring.Parent[c]] -= books.lowest
		}
	}
	for i, n := range m.machines {
		seen := m.nodes[i]
		if saved := s.Node(n.name); saved != nil {
			seen.Floor, seen.Demand = int32(saved.TargetFloor()), int32(min(n.demand(), saved.Range().Max))
		}
		seen.Bound = int32(n.bound())
		unleased[m.wiring.Innermost[i]] -= power.Watts(seen.Floor)
	}
	for c, floors := range unleased {
		standIn := m.nodes[len(m.machines)+c]
		standIn.Floor, standIn.Demand, standIn.Bound = int32(floors), int32(floors), int32(floors)
	}
	m.gauge.Sample(limits, tick)
}
