package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"go.yaml.in/yaml/v4"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

const (
	maxManagers = 1000
	maxTypes    = 1000
	maxSetting  = power.Megawatt
)

func (p *parser) scenario(node *yaml.Node) {
	m := p.mapping(node, "the scenario")
	m.read(p.s.fields())
	m.require(p.s.Duration > 0, "duration", "must be above zero")
	if p.err != nil {
		return
	}
	lineOf := func(key string, i int) int {
		list := m.values[key]
		return resolve(&list).Content[i].Line
	}
	p.checkJobs(func(i int) int { return lineOf("jobs", i) })
	p.checkEnclaveNames(func(i int) int { return lineOf("events", i) })
	p.s.Machine.Feed = p.s.Feed()
	var events []Event
	for _, e := range p.s.Events {
		for _, part := range apartFromReader(e) {
			events = append(events, p.s.Machine.byHall(part)...)
		}
	}
	p.s.Events = events
	slices.SortStableFunc(p.s.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
}

func (p *parser) machine(node *yaml.Node) {
	c := &p.s.Machine
	*c = NewMachine(0, 0)
	m := p.mapping(node, "machine")
	m.read(c.fields())
	between := func(key string, value, low, high int) {
		m.require(low <= value && value <= high, key, "must be from %d to %d, not %d", low, high, value)
	}
	between("nodes", c.Nodes, MinEnclave, hostlist.MaxNames)
	between("enclave_size", c.EnclaveSize, MinEnclave, MaxEnclave)
	between("managers", c.Managers, 1, maxManagers)
	between("nodes_per_process", c.NodesPerProcess, 1, hostlist.MaxNames)
	m.require(c.Roots >= 3 && c.Roots <= 7, "roots", "must be from 3 to 7, not %d", c.Roots)
	m.checkRange(c.baseType())
	m.hold(c.Holds, c.Device.Timing, 0)
	m.require(c.Feed == 0 || c.Cap <= c.Feed, "cap", "%s is above the feed, %s", c.Cap, c.Feed)
	floors := c.FirstFloors()
	m.require(c.Cap >= floors, "cap", "%s is under the nodes' floors: the lowest cap that fits is %s", c.Cap, floors)
	m.require(c.Cap >= c.Bases(), "cap", "%s is under the halls' bases: the lowest cap that fits is %s", c.Cap, c.Bases())
	lowest := max(floors, c.Bases()) + c.OtherMost()
	m.require(c.Cap >= lowest, "cap", "%s leaves no room for other_most: the lowest cap that fits is %s", c.Cap, lowest)
	m.require(c.SiteRoundTrip == 0 || len(c.Halls) > 0, "site_round_trip", "means nothing without halls: add halls, or take it out")
	if p.err == nil {
		last := c.Nodes - (c.Enclaves()-1)*c.EnclaveSize
		m.require(last <= MaxEnclave, "enclave_size", "leaves %d nodes over, too few for an enclave and too many to join the last: choose a smaller size", c.Nodes%c.EnclaveSize)
	}
}

func (m *mapping) checkRange(t Type) {
	m.require(t.Min < t.Max && t.Max <= maxSetting, "max", "%s must be above min (%s) and at most %s", t.Max, t.Min, maxSetting)
	m.require(t.Idle <= t.Max, "idle", "%s is above max (%s)", t.Idle, t.Max)
}

func (m *mapping) hold(spec datasheet.HoldSpec, timing datasheet.Timing, usual datasheet.Hold) datasheet.Hold {
	hold, err := spec.AmendOn(timing, usual)
	m.require(err == nil, spec.KeyAtFault(), "%v", err)
	return hold
}

func (p *parser) nodeType(node *yaml.Node) {
	c := &p.s.Machine
	t := c.baseType()
	m := p.mapping(node, "type")
	m.read(t.fields())
	m.checkRange(t)
	written, _ := c.Holds.Amend(0) // a hold that only follows from the machine's device is not passed on
	t.Hold = m.hold(t.Holds, t.Timing, written)
	m.require(len(c.Types) < maxTypes, "name", "a machine may have at most %d types", maxTypes)
	for _, number := range t.Nodes {
		if other, taken := p.typeOf[number]; taken {
			m.require(false, "nodes", "%s already has the type %.40q", c.NodeName(number), c.Types[other].Name)
			return
		}
		p.typeOf[number] = len(c.Types)
	}
	c.Types = append(c.Types, t)
}

// circuits reads the machine's circuits, and refuses any that do not nest.
func (p *parser) circuits(list *yaml.Node) error {
	c := &p.s.Machine
	if len(list.Content) > MaxCircuits {
		return fmt.Errorf("a machine may have at most %d, not %d", MaxCircuits, len(list.Content))
	}
	if c.Nodes < MinEnclave || c.Nodes > hostlist.MaxNames {
		return nil // the machine is refused for that
	}
	if err := p.each(list, p.circuit); err != nil || p.err != nil {
		return err
	}
	_, err := Nest(c.Nodes, c.Circuits)
	bad, found := errors.AsType[*NestingError](err)
	if !found {
		return nil
	}
	circuit, line := c.Circuits[bad.Circuit-1], list.Content[bad.Circuit-1-len(c.Halls)].Line
	if bad.Other == 0 {
		p.fail(line, "circuit %.40q lies inside %d others: circuits nest at most %d deep", circuit.Name, MaxDepth, MaxDepth)
		return nil
	}
	other := c.Circuits[bad.Other-1]
	shared := slices.DeleteFunc(circuit.Nodes, func(node int) bool {
		_, both := slices.BinarySearch(other.Nodes, node)
		return !both
	})
	p.fail(line, "circuits %.40q and %.40q share %.80s, but neither holds all of the other: any two must be nested or disjoint", circuit.Name, other.Name, c.Hostlist(shared))
	return nil
}

func (p *parser) circuit(node *yaml.Node) {
	c := &p.s.Machine
	var circuit Circuit
	m := p.mapping(node, "circuit")
	m.read(circuit.fields())
	m.require(circuit.Name != "", "name", "is empty")
	m.require(!p.hasCircuit[circuit.Name], "name", "another circuit is called %.40q", circuit.Name)
	m.require(!c.crossesHalls(circuit.Nodes), "nodes", "lie in several halls: no circuit crosses halls")
	floors := p.floorsOf(circuit.Nodes)
	m.require(circuit.Limit >= floors, "limit", "%s is under the floors of %.40q: the lowest limit that fits is %s", circuit.Limit, circuit.Name, floors)
	p.hasCircuit[circuit.Name], c.Circuits = true, append(c.Circuits, circuit)
}

func (p *parser) floorsOf(nodes []int) power.Watts {
	c := &p.s.Machine
	floors := c.Min * power.Watts(len(nodes))
	for _, number := range nodes {
		if t, listed := p.typeOf[number]; listed {
			floors += c.Types[t].Min - c.Min
		}
	}
	return floors
}

func (p *parser) job(node *yaml.Node) {
	job := Job{End: p.s.Duration}
	m := p.mapping(node, "job")
	if id, ok := m.values["id"]; ok {
		m.what = fmt.Sprintf("job %.40q", id.Value)
	}
	m.read(job.fields())
	if p.err != nil {
		return
	}
	m.require(job.ID != "", "id", "is empty")
	m.require(job.Start < job.End, "start", "%s must be before the end, %s", job.Start, job.End)
	last := job.Power[len(job.Power)-1].At
	m.require(job.Period == 0 || job.Period > last, "period", "%s must be longer than the time of the last step, %s", job.Period, last)
	m.fraction("spread", job.Spread)
	m.fraction("noise", job.Noise)
	m.require(!m.has("sync") || job.Sync >= MinSync, "sync", "must be %s or more, not %s", MinSync, job.Sync)
	m.require(!m.has("curve") || 0 < job.Curve && job.Curve <= 1, "curve", "must be above 0 and at most 1, not %v", job.Curve)
	for _, key := range []string{"wait", "curve"} {
		m.require(m.has("sync") || !m.has(key), key, "means nothing without sync: add sync, or take it out")
	}
	m.require(job.Range.Check() == nil, "min", "%v", job.Range.Check())
	m.require(!job.Unannounced || job.Range == power.JobRange{}, "announce", "must be true for a job that has min, max or lockstep")
	p.s.Jobs = append(p.s.Jobs, job)
}

func (m *mapping) fraction(key string, value float64) {
	m.require(0 <= value && value <= 1, key, "must be a fraction from 0 to 1, not %v", value)
}

func (p *parser) event(node *yaml.Node) {
	var e Event
	m := p.mapping(node, "event")
	m.readField(field{"do", &e.Do, required})
	m.what = string(e.Do)
	m.read(e.fields())
	m.require(e.At <= p.s.Duration, "at", "%s is after the end of the run, %s", e.At, p.s.Duration)
	m.require(e.Do != Move || e.To != "", "to", "is empty")
	m.require(!p.s.Machine.leavesHall(&e), "nodes", "and the enclave that they go to must be in one hall: no move crosses halls")
	if e.Do == SetLimit && e.Expect != Refused {
		m.require(p.hasCircuit[e.Circuit], "circuit", "the machine has no circuit %.40q", e.Circuit)
	}
	m.checkMeterEvent(&e)
	m.fraction("loss", e.Loss)
	m.fraction("duplicate", e.Duplicate)
	m.require(math.Abs(e.Rate) <= MaxDrift || e.Rate == StoppedClock, "rate", "must be from -0.05 to 0.05, or -1 to stop the clock")
	hitsNodes := slices.ContainsFunc(e.Target, func(t Target) bool { return len(t.Nodes) > 0 })
	m.require(e.Rate != StoppedClock || !hitsNodes, "rate", "only a root's or a manager's clock can be stopped")
	hitsServers := slices.ContainsFunc(e.Target, func(t Target) bool { return t.Kind != TargetNodes })
	m.require(e.Do != Hang || !hitsServers, "target", "only nodes can hang: pause a root or a manager")
	if e.Do == Kill {
		e.Disk = cmp.Or(e.Disk, DiskKept)
		m.require(e.Disk == DiskKept || slices.ContainsFunc(e.Target, Target.IsRoot), "disk", "only a root has one")
	}
	if m.has("for") {
		e.For = max(e.For, time.Nanosecond) // "for: 0s" is lifted at once, not never
	}
	p.s.Events = append(p.s.Events, e)
}

// checkJobs refuses two jobs that run at once with the same node or the same id.
func (p *parser) checkJobs(lineOf func(int) int) {
	jobs := p.s.Jobs
	order := make([]int, len(jobs))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(jobs[a].Start, jobs[b].Start) })
	lastOn := make([]*Job, p.s.Machine.Nodes+1)
	lastNamed := map[string]*Job{}
	for _, i := range order {
		job := &jobs[i]
		if other := lastNamed[job.ID]; other != nil && other.End > job.Start {
			p.fail(lineOf(i), "job %.40q starts while another with that id runs: rename one", job.ID)
		}
		lastNamed[job.ID] = job
		for _, node := range job.Nodes {
			if other := lastOn[node]; other != nil && other.End > job.Start {
				p.fail(lineOf(i), "job %.40q starts at %s on %s, which job %.40q has until %s",
					job.ID, job.Start, p.s.Machine.NodeName(node), other.ID, other.End)
				return
			}
			lastOn[node] = job
		}
	}
}

// checkEnclaveNames refuses a fault on the manager of an enclave that can never exist.
func (p *parser) checkEnclaveNames(lineOf func(int) int) {
	c := &p.s.Machine
	if c.FollowJobs {
		return // the root makes up names of its own
	}
	known := map[string]bool{}
	for node := 1; node <= c.Nodes; node += c.EnclaveSize {
		known[c.EnclaveOf(node)] = true
	}
	for _, e := range p.s.Events {
		known[e.To] = true
	}
	for i, e := range p.s.Events {
		for _, t := range slices.Concat(e.Target, e.From) {
			if t.Kind == TargetEnclaveManager && !known[t.Enclave] {
				p.fail(lineOf(i), "there is no enclave %.40q: the machine has e001 to %s, and no move makes it", t.Enclave, c.EnclaveOf(c.Nodes))
			}
		}
	}
}
