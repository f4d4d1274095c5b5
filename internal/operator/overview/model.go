package overview

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/policy/allocate"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
)

// model is a copy of the machine that a preview may change.
type model struct {
	cap, ceiling power.Watts
	site         siteModel
	siteBinds    bool        // as draws last found
	othersLack   power.Watts // likewise, what the site's other halls would then want in vain
	floors       power.Watts
	outside      power.Watts            // those of them that are no member's
	aside        power.Watts            // what is kept for machines that ignore their grants
	asides       map[string]power.Watts // the members' part of that
	members      []member
	circuits     map[string]*modelCircuit
}

type modelCircuit struct {
	derating state.Derating
	name     string
	limit    power.Watts // its ceiling
	own      power.Watts
	outside  power.Watts // the floors that are no member's
	aside    power.Watts // what those machines can draw above them, if they ignore their floors
	places   []int32     // in members
	set      bool        // by the request

	// These are the outcome.
	floors power.Watts
	shared power.Watts // among its nodes, above their floors, if they want more
	binds  bool
}

// model returns the present nodes under the limits of some time.
func (d *Detail) model(then *state.Machine) *model {
	site := d.siteModelBeside(d.siteModelAt(then.Schedule.Window.From), then.Schedule.Loaded)
	m := &model{cap: d.Cap, ceiling: then.Ceiling(), site: site, floors: d.neededFloors(), outside: floorsOf(d.strays), members: slices.Clone(d.members), circuits: map[string]*modelCircuit{}}
	m.aside, m.asides = d.overdraws.SetAside, maps.Clone(d.asides)
	for name, watts := range d.untested {
		m.aside += watts
		m.asides[name] += watts
	}
	for i := range m.members { // a want is never under the lowest setting, though an idle node's draw may be
		if n := &m.members[i]; n.Answering && n.Want <= n.limits.Min {
			n.Want = min(n.Want, n.Draw)
		}
	}
	for member, jobs := range d.newJobs {
		m.members[d.places[member.name]].nodeJobs = jobs
	}
	for _, b := range d.tree().ordered {
		c := &modelCircuit{name: b.original.Name, own: b.own, derating: b.derating, outside: b.lowest, aside: b.overdraws.SetAside, places: make([]int32, len(b.members))}
		for i, member := range b.members {
			c.places[i] = d.places[member.name]
			c.outside, c.aside = c.outside-member.floor, max(c.aside-d.asides[member.name], 0)
		}
		m.circuits[c.name] = c
	}
	m.limitCircuits(&then.Schedule)
	d.holdAtDips(m)
	return m
}

// after returns a model with the request's cap, circuits, floors, ranges and priorities.
func (d *Detail) after(then *state.Machine, r *state.Request, names []string) *model {
	after := d.model(then)
	after.ceiling = then.CeilingAfter(r)
	var job *state.Job
	switch r.Kind {
	case state.SetCap:
		after.cap = r.Watts
	case state.LeaveSite:
		if tie := d.Tie; tie != nil && tie.LastBase() != 0 {
			after.cap, after.ceiling = min(after.cap, tie.LastBase()), min(after.ceiling, max(then.CapRoom(state.Now).Under(tie.LastBase()).Beside(0), 0))
		}
	case state.StartJob:
		job = d.startedJob(r)
		if old := d.repeatedRun(r, names); old != nil { // managers see no new start, so only its priority and range can change
			if job.At, job.Preempts = old.At, old.Preempts; old.Priority != job.Priority || old.Range != job.Range {
				after.replaceJob(r.Name, job)
			}
			return after
		}
		after.replaceJob(r.Name, nil) // it leaves the nodes that are not named
	case state.EndJob, state.ClearJob:
		after.replaceJob(r.Name, nil)
	case state.SetJobPriority:
		for _, part := range d.jobsCalled(r.Name) {
			after.replaceJob(part.Name, withPriority(part, r.Priority))
		}
	case state.SetJobRange:
		for _, part := range d.jobsCalled(r.Name) {
			after.replaceJob(part.Name, withRange(part, r.NewRange.Of(part.Range)))
		}
	case state.ReconcileJobs:
		d.followList(after, r)
	case state.SetLimit:
		if c := after.circuits[r.Name]; c != nil { // it may have been removed since the check
			c.own, c.set = r.Watts, true
		}
	case state.RemoveCircuit:
		delete(after.circuits, r.Name)
	case state.AddCircuit:
		after.circuits[r.Name] = d.newCircuit(r.Name, r.Nodes, r.Watts)
	case state.ImportCircuits:
		if r.Prune {
			clear(after.circuits)
		}
		for _, c := range r.Circuits {
			after.circuits[c.Name] = d.newCircuit(c.Name, c.Nodes, c.Limit)
		}
	}
	schedule := &then.After(r).Schedule
	after.site = d.siteModelBeside(d.siteModelAt(then.Schedule.Window.From), schedule.Loaded)
	after.limitCircuits(schedule)
	if asked, _ := d.Schedule.LimitAfter(r); after.circuits[asked.Circuit] != nil {
		after.circuits[asked.Circuit].set = true
	}
	sheets, _ := r.Sheets() // the state has checked them
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		d.growOutside(after, r, d.entryOf(name), sheets[name])
		if place, found := d.places[name]; found {
			m := &after.members[place]
			floor := m.floor
			m.change(r, job)
			after.floors += m.floor - floor
		}
	}
	return after
}

func withPriority(j *state.Job, p power.Priority) *state.Job {
	return &state.Job{Name: j.Name, Title: j.Title, Priority: p, Range: j.Range, RangePinned: j.RangePinned, At: j.At, Preempts: j.Preempts}
}

func withRange(j *state.Job, r power.JobRange) *state.Job {
	changed := withPriority(j, j.Priority)
	changed.Range, changed.RangePinned = r, true
	return changed
}

// limitCircuits holds the circuits under the named limits of a schedule.
func (m *model) limitCircuits(schedule *state.Schedule) {
	for name, c := range m.circuits {
		_, lowest := schedule.LowestOn(name)
		c.limit = c.derating.Of(min(c.own, cmp.Or(lowest, c.own)))
	}
}

// startedJob returns the job that a start would leave on its nodes.
func (d *Detail) startedJob(r *state.Request) *state.Job {
	j := &state.Job{Name: r.Name, Title: r.Title, Priority: r.Priority, Range: r.Ranges[r.Name], At: math.MaxInt64, Preempts: r.Reason == "" && d.Reconciled.At != 0}
	for _, old := range d.jobsCalled(r.Name) {
		if old.Name == r.Name && r.Owner.MayBe(old.Owner) {
			j.KeepPins(old)
		}
	}
	return j
}

// repeatedRun returns the running job that a start names again on the same nodes, or nil.
func (d *Detail) repeatedRun(r *state.Request, names []string) *state.Job {
	named := map[*member]bool{}
	for _, name := range names {
		if m := d.node(name); m != nil {
			named[m] = true
		}
	}
	for _, old := range d.jobsCalled(r.Name) {
		members := d.inJob[old]
		sameNodes := len(members) == len(named) && !slices.ContainsFunc(members, func(m *member) bool { return !named[m] })
		if old.Name == r.Name && r.Owner.MayBe(old.Owner) && sameNodes {
			return old
		}
	}
	return nil
}

func (d *Detail) newCircuit(name, nodes string, limit power.Watts) *modelCircuit {
	c := &modelCircuit{name: name, own: limit, set: true}
	_ = hostlist.Each(nodes, func(name []byte) { // the state has checked it
		if m := d.entryOf(string(name)); m != nil {
			c.outside += floorsOf(m.strays)
		}
		if place, found := d.places[string(name)]; found {
			c.places = append(c.places, place)
		}
	})
	slices.Sort(c.places)
	c.places = slices.Compact(c.places)
	return c
}

func (m *model) replaceJob(id string, replacement *state.Job) {
	for i := range m.members {
		if n := &m.members[i]; n.has(id) {
			n.nodeJobs = n.with(id, replacement)
		}
	}
}

// growOutside adds what a request reserves under one name, for machines
// that are not members yet or never will be. m is nil if the name is new, and typed if it has no type.
func (d *Detail) growOutside(after *model, r *state.Request, m *member, typed *datasheet.Sheet) {
	m = cmp.Or(m, &member{})
	var growth power.Watts
	switch reserved := floorsOf(m.strays); {
	case r.Kind == state.NodesOff:
		growth = -reserved
	case typed != nil:
		growth = max(typed.Min-reserved, 0)
	case r.Kind == state.AddNodes:
		growth = max(cmp.Or(r.Min, d.Min)-reserved, 0)
	case r.Kind == state.NodesOn && m.outsider != nil:
		growth = max(m.floor-reserved, 0)
	default:
		return
	}
	aside := d.asideForAdded(r, m, typed)
	after.floors, after.outside, after.aside = after.floors+growth, after.outside+growth, after.aside+aside
	for b := d.tree().byState[m.circuit]; b != nil; b = b.outer {
		c := after.circuits[b.original.Name]
		c.outside, c.aside = c.outside+growth, c.aside+aside
	}
}

// change applies a request to a node that it names. job is the one that it starts, if any.
func (m *member) change(r *state.Request, job *state.Job) {
	switch {
	case r.Kind == state.StartJob:
		m.nodeJobs, m.Want = m.with(r.Name, job), m.limits.Max // as its manager will assume
	case r.Kind == state.SetFloor:
		m.floor = r.Watts
	case r.Kind == state.SetHardware:
		before := state.Node{Sheet: m.registered, Hardware: m.reported, Floor: m.floor}
		after := before.Amended(r)
		if atHighest(m.Want, m.limits) { // its true want is hidden above the old maximum
			m.Want = after.Range().Max
		}
		m.floor, m.limits = after.TargetFloor(), after.Range()
	case r.Kind == state.RemoveNodes, r.Kind == state.RevokeKeys, r.Kind == state.RotateKey: // it keeps its floor until it is off
		m.Answering = false
	case r.Kind == state.NodesOff && !r.Spare:
		m.floor, m.Reading = 0, wire.Reading{}
	}
}

func (n nodeJobs) all() []*state.Job {
	if n.sharing == nil && n.job != nil {
		return []*state.Job{n.job}
	}
	return n.sharing
}

func (n nodeJobs) has(id string) bool {
	return slices.ContainsFunc(n.all(), func(j *state.Job) bool { return j.Name == id })
}

// with returns the node's jobs if the one with that id were replaced by another, which may be nil.
func (n nodeJobs) with(id string, replacement *state.Job) nodeJobs {
	jobs := slices.DeleteFunc(slices.Clone(n.all()), func(j *state.Job) bool { return j.Name == id })
	if replacement != nil {
		jobs = append(jobs, replacement)
	}
	return sharedBy(jobs)
}

// sharedBy takes all of a node's jobs, the oldest first.
func sharedBy(jobs []*state.Job) nodeJobs {
	if len(jobs) > 1 {
		return nodeJobs{seating.Foremost(jobs), jobs}
	}
	return nodeJobs{job: seating.Foremost(jobs)}
}

// draws returns what each node would draw once the cluster had settled. A
// silent node gets nothing above its floor but what is held for it, and may draw all of that.
func (m *model) draws() []power.Watts {
	needs := make([]allocate.Need, len(m.members))
	var held power.Watts
	for i := range m.members {
		n := &m.members[i]
		needs[i] = allocate.Need{Priority: priorityOf(n.job), Span: max(n.limits.Span(), 1)}
		held += n.heldSilently()
		if n.Answering && m.asides[n.name] == 0 {
			needs[i].Least, needs[i].Most = n.commonRange().Above(n.floor, max(n.limits.Max-n.floor, 0))
			needs[i].Want = min(max(n.Want-n.floor, 0), needs[i].Most)
		}
	}
	// A circuit that lies inside another has fewer nodes, or the same.
	innerFirst := slices.SortedFunc(maps.Values(m.circuits), func(a, b *modelCircuit) int {
		return cmp.Or(len(a.places)-len(b.places), cmp.Compare(a.limit, b.limit), cmp.Compare(a.name, b.name))
	})
	needs = m.underCircuits(innerFirst, needs)
	taken, wanted := m.floors+m.aside+held, power.Watts(0)
	for _, need := range needs {
		wanted += need.Want
	}
	room := m.site.room(needs, m.ceiling, taken)
	m.siteBinds = room < min(wanted, m.ceiling-taken)
	draws := allocate.Share(needs, room)
	for _, c := range innerFirst {
		c.binds = c.binds && c.isFull(draws)
	}
	for i := range draws {
		n := &m.members[i]
		draws[i] += n.floor + n.heldSilently()
		switch {
		case n.Departing && !n.Peaking:
			draws[i] = n.Draw // no grant changes that
		case n.Answering:
			draws[i] = min(draws[i], n.Want)
		}
	}
	m.othersLack = m.site.othersLack(taken + min(room, wanted))
	return draws
}

// displaces reports whether a changed model takes watts from other halls. Both must have worked out their draws.
func (m *model) displaces(before *model) bool {
	return m.othersLack-before.othersLack >= visible*power.Watts(len(m.members))
}

// raisedFloor returns how far up its range the node's floor is.
func (m *member) raisedFloor() power.Watts { return max(m.floor-m.wholeRange().Min, 0) }

// wholeRange returns the hardware's, of which a pace is a fraction.
func (m *member) wholeRange() datasheet.Range {
	if m.reported == nil {
		return m.limits
	}
	return m.reported.Range
}

// underCircuits returns what the circuits leave of the needs. A job in lockstep keeps to the pace of its slowest nodes in all of them.
func (m *model) underCircuits(innerFirst []*modelCircuit, needs []allocate.Need) []allocate.Need {
	hold := func() []allocate.Need {
		held := slices.Clone(needs)
		for _, c := range innerFirst {
			m.holdUnder(c, held)
		}
		return held
	}
	held, paces := hold(), map[*state.Job]float64{}
	for i, need := range held {
		if j := m.members[i].job; rangeOf(j).Lockstep && need.Want < needs[i].Want {
			depth := float64(m.members[i].raisedFloor()+max(need.Want, need.Least)) / float64(max(m.members[i].wholeRange().Span(), 1))
			if slowest, found := paces[j]; !found || depth < slowest {
				paces[j] = depth
			}
		}
	}
	if len(paces) == 0 {
		return held
	}
	for i := range needs {
		if pace, paced := paces[m.members[i].job]; paced {
			need := &needs[i]
			need.Most = min(need.Most, max(power.Watts((pace+wire.PaceLead/float64(wire.FullDepth))*float64(m.members[i].wholeRange().Span()))-m.members[i].raisedFloor(), need.Least))
			need.Want = min(need.Want, need.Most)
		}
	}
	return hold()
}

// holdUnder shares out a circuit's limit if its nodes want more, and lets no wider limit give them more than that.
func (m *model) holdUnder(c *modelCircuit, needs []allocate.Need) {
	var wanted, aside power.Watts
	c.floors, c.shared = c.outside, 0
	for _, place := range c.places {
		c.floors += m.members[place].floor
		wanted += needs[place].Want
		aside += m.asides[m.members[place].name] + m.members[place].heldSilently()
	}
	headroom := max(c.limit-c.floors-c.aside-aside, 0)
	c.binds = wanted > headroom
	if !c.binds {
		return
	}
	within := make([]allocate.Need, len(c.places))
	for i, place := range c.places {
		within[i] = needs[place]
	}
	for i, share := range allocate.Share(within, headroom) {
		need := &needs[c.places[i]]
		need.Want, need.Most = min(need.Want, share), share
		c.shared += share
	}
}

// isFull reports whether the wider limits have left the circuit's nodes about all that it gave them.
func (c *modelCircuit) isFull(shares []power.Watts) bool {
	var kept power.Watts
	for _, place := range c.places {
		kept += shares[place]
	}
	return kept >= c.shared-c.shared/100
}
