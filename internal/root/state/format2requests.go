package state

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
)

func (s format2) request(r *Request) Result {
	if result, seen := s.results[r.ID]; seen {
		return result
	}
	var change func()
	refusal := cmp.Or(s.checkConditions(r), s.checkPending(r.Kind))
	if refusal == nil {
		change, refusal = s.planKind(r)
	}
	remember := s.remember
	if r.Kind == SetLoad && r.Reason == "" && r.Denied == "" && (refusal != nil || !s.changesLoad(r)) {
		remember = s.rememberReading
	}
	if refusal == nil {
		r.was = s.former(r)
		change()
	}
	result := Result{Revision: s.Revision, Refusal: refusal}
	remember(r, result)
	return result
}

func (s format2) changesLoad(r *Request) bool {
	_, exists := s.Schedule.Load(r.Name)
	return !exists || s.changesTerms(r)
}

func (s format2) planKind(r *Request) (func(), *Refusal) {
	switch r.Kind {
	case SetCap, AddLimit, RemoveLimit, SetLoad, RemoveLoad, SetRamp:
		change, refusal := s.planSchedule(r)
		return func() { s.changeSchedule(change) }, refusal
	case AddCircuit, ImportCircuits, SetLimit, RemoveCircuit:
		return s.planCircuits(r)
	case SetFloor, SetHardware, RemoveNodes, NodesOn:
		return s.planForNodes(r)
	case AddNodes, NodesOff, RevokeKeys, RotateKey:
		return s.planForNames(r)
	case MoveNodes, CreateEnclave, SplitEnclave, MergeEnclaves, EndEnclave:
		moves, refusal := s.movesOf(r)
		if refusal != nil {
			return nil, refusal
		}
		return func() { s.redirect(MoveNodes, moves) }, s.checkSizes(moves)
	case StartJob:
		return s.planStartJob(r)
	case ReconcileJobs:
		return s.planReconcile(r)
	case SetJobPriority:
		if s.jobs[r.Name] == nil { // a name stood for no parts of a job
			return nil, noSuchJob(r.Name)
		}
	}
	return s.State.planKind(r)
}

// Limits. In a recovery they had to fit only the floors that operators had asked for.

func (s format2) lowestLimit(floors floorSums) power.Watts {
	floors.found = 0
	return s.State.lowestLimit(floors)
}

func (s format2) planSchedule(r *Request) (func(), *Refusal) {
	sc, floors := &s.Schedule, s.lowestLimit(s.floors)
	switch r.Kind {
	case SetCap:
		return s.planCap(r, max(floors+sc.Loaded, 1))
	case AddLimit:
		l := r.NewLimit()
		refusal := cmp.Or(checkName("a limit", l.Name), l.check(r.Now), s.checkRoomForLimit(&l))
		if refusal == nil && l.Watts < floors+sc.Loaded {
			refusal = s.underFloors(l.Name, l.Watts, floors, sc.Loaded)
		}
		return func() { s.saveLimit(l) }, refusal
	case SetLoad:
		return s.planLoad(r)
	case SetRamp: // nothing waited for it
		return func() { sc.Ramp = r.Ramp }, checkRamp(r.Ramp)
	}
	return s.State.planSchedule(r)
}

func (s format2) planCap(r *Request, lowest power.Watts) (func(), *Refusal) {
	switch {
	case r.Watts > s.Feed:
		return nil, aboveFeed(r.Watts, s.Feed)
	case r.Watts < lowest:
		return nil, s.underFloors("", r.Watts, lowest-s.Schedule.Loaded, s.Schedule.Loaded)
	case r.Ramp != 0 && !s.CapUnnamed():
		return func() { s.rampCap(r) }, checkRamp(r.Ramp)
	}
	return func() { s.setCap(SetCap, r.Watts) }, nil
}

// planLoad takes any TTL, and calls the oldest reading replaced when too many wait.
func (s format2) planLoad(r *Request) (func(), *Refusal) {
	l := s.loadAfter(r)
	l.Punctual = false
	l.Due = s.due(l, r.Now.From)
	change, refusal := s.State.planLoad(r, l)
	return func() {
		if unmet := s.Schedule.Outcomes.Unmet; len(unmet) >= maxOutcomes {
			s.replaceReadings(func(r UnmetReading) bool { return r == unmet[0] })
		}
		change()
	}, refusal
}

func (s format2) planCircuits(r *Request) (func(), *Refusal) {
	if r.Kind == AddCircuit || r.Kind == ImportCircuits {
		w, refusal := s.planRewiring(r, s.checkLimit)
		return func() {
			s.forgetMetLimits(func(l AwaitedLimit) bool { return w.removed[s.Circuit(l.Circuit)] })
			s.rewire(w)
			s.setLimits(r.Kind, w.limits)
		}, refusal
	}
	c := s.Circuit(r.Name)
	if c == nil {
		return nil, noSuchCircuit(r.Name)
	}
	if r.Kind == SetLimit {
		return func() { s.setLimits(SetLimit, []AwaitedLimit{{Circuit: r.Name, Limit: r.Watts}}) }, s.checkLimit(c, r.Watts)
	}
	return func() {
		s.forgetMetLimits(func(l AwaitedLimit) bool { return l.Circuit == r.Name })
		s.removeCircuits(map[*Circuit]bool{c: true})
	}, nil
}

func (s format2) checkLimit(c *Circuit, limit power.Watts) *Refusal {
	asked := *c
	asked.floors.found = 0
	return s.State.checkLimit(&asked, limit)
}

func (s format2) setLimits(kind Kind, limits []AwaitedLimit) {
	s.forgetMetLimits(s.undoneBy(limits))
	s.State.setLimits(kind, limits)
}

// forgetMetLimits keeps a change from being replaced for a limit that its circuit already fits.
func (s format2) forgetMetLimits(undone func(AwaitedLimit) bool) {
	for i, p := range s.Pending {
		if slices.ContainsFunc(p.Limits, undone) {
			s.Pending[i].Limits = s.WaitingLimits(p)
		}
	}
}

// Nodes. A request had to fit only what it added to the reserves, and one that was being removed could still be changed.

func (s format2) checkGrowth(g growth) *Refusal {
	reserves := func(r rise) rise { return rise{more: floorSums{needed: r.more.needed}} }
	g.total = reserves(g.total)
	for c, r := range g.circuits {
		g.circuits[c] = reserves(r)
	}
	return s.State.checkGrowth(g)
}

func (s format2) planForNodes(r *Request) (func(), *Refusal) {
	nodes, refusal := s.nodesOf(r)
	switch {
	case refusal != nil:
		return nil, refusal
	case r.Kind == SetFloor:
		return s.planFloor(nodes, r.Watts)
	case r.Kind == SetHardware:
		return s.planHardware(nodes, r)
	case r.Kind == NodesOn:
		return s.planOn(nodes)
	}
	return s.planRemove(nodes)
}

func (s format2) planForNames(r *Request) (func(), *Refusal) {
	names, refusal := r.nodeNames()
	switch {
	case refusal != nil:
		return nil, refusal
	case r.Kind == AddNodes:
		return s.planAdd(names, r)
	case r.Kind == NodesOff:
		return s.planOff(names, r)
	}
	return s.planEndKeys(names, r.Kind)
}

func (s format2) planFloor(nodes []*Node, floor power.Watts) (func(), *Refusal) {
	var growth growth
	for _, n := range nodes {
		if refusal := n.refuseFloor(floor); refusal != nil {
			return nil, refusal
		}
		if amended := *n; n.member() {
			amended.Floor = floor
			growth.countAmended(n, &amended)
		}
	}
	return func() {
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != floor })
		for _, n := range nodes {
			n.Floor = floor
			s.floorAsked(n)
		}
		s.await(SetFloor, namesOf(nodes))
	}, s.checkGrowth(growth)
}

// planHardware takes a range that is under a node's floor, and waits for no slower timing.
func (s format2) planHardware(nodes []*Node, r *Request) (func(), *Refusal) {
	if r.Min == 0 && r.Max == 0 && r.Device == nil {
		return s.State.planHardware(nodes, r)
	}
	amended := map[*datasheet.Sheet]*datasheet.Sheet{}
	var growth growth
	for _, n := range nodes {
		sheet, refusal := r.amend(*n.Sheet)
		if refusal == nil && (r.Min != 0 || r.Max != 0) {
			refusal = n.refuseRange(sheet.Range)
		}
		if refusal != nil {
			return nil, refusal
		}
		if amended[n.Sheet] = cmp.Or(amended[n.Sheet], sheet); n.member() {
			growth.countAmended(n, n.Amended(r))
		}
	}
	return func() {
		s.replacePending(SetHardware, nodes, func(n *Node) bool { return n.Sheet.Range != amended[n.Sheet].Range })
		s.replacePending(SetFloor, nodes, func(n *Node) bool { return n.Floor != n.floorUnder(amended[n.Sheet]) })
		for _, n := range nodes {
			s.setSheet(n, amended[n.Sheet])
		}
		s.await(SetHardware, namesOf(nodes))
	}, s.checkGrowth(growth)
}

func (s format2) setSheet(n *Node, sheet *datasheet.Sheet) {
	highest := n.Range().Max
	if n.Floor, n.Sheet = n.floorUnder(sheet), sheet; !n.member() {
		return
	}
	if n.Range().Max < highest {
		s.awaitConfirmation(n)
	}
	s.floorAsked(n)
	s.noteMismatch(n)
	s.touch(n)
}

func (s format2) planAdd(names []string, r *Request) (func(), *Refusal) {
	if change, refusal := s.State.planAdd(names, r); change == nil {
		return nil, refusal
	}
	sheet, _ := r.amend(*s.defaultSheet())
	var growth growth
	nodes, moves := make([]*Node, len(names)), s.place(names, r.To, 0)
	for i, name := range names {
		nodes[i] = &Node{Name: name, Sheet: sheet, Floor: sheet.Min, Circuit: s.vacant[name]}
		s.countEntry(&growth, nodes[i])
	}
	return func() {
		for i, m := range moves {
			delete(s.vacant, m.Node)
			s.enter(nodes[i], m.To)
		}
		s.await(AddNodes, names)
	}, cmp.Or(s.checkGrowth(growth), s.checkSizes(moves))
}

// enter leaves the enclave's settle time as the node's sheet has it.
func (s format2) enter(n *Node, enclave string) {
	s.addMember(n)
	n.Published = n.Sheet.Min
	s.setTarget(n, enclave)
	s.join(n)
	if i := s.adoptable(n.Name); i >= 0 {
		s.adopt(n, s.dropStray(n.Name, i))
	}
	n.Clamped = false
	s.reserve(n, n.Reserved)
}

func (s format2) planRemove(nodes []*Node) (func(), *Refusal) {
	moves := movesTo("", slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return !n.member() }))
	return func() {
		for _, n := range nodes {
			if n.Home = ""; !n.member() {
				delete(s.off, n.Name)
				s.vacate(n)
				s.forgetFirstKey(n.Name)
			}
		}
		s.redirect(RemoveNodes, moves)
	}, s.checkSizes(moves)
}

// redirect makes an operator's moves. A removal is a move to no enclave.
func (s format2) redirect(kind Kind, moves []Move) {
	var redirected []*Node
	for _, m := range moves {
		if n := s.nodes[m.Node]; n.Target != m.To {
			redirected = append(redirected, n)
		}
	}
	s.replacePending(MoveNodes, redirected, func(*Node) bool { return true })
	s.replacePending(RemoveNodes, redirected, func(*Node) bool { return true })
	s.move(moves)
	s.await(kind, namesMoved(moves))
}

func (s format2) planOff(names []string, r *Request) (func(), *Refusal) {
	change, refusal := s.State.planOff(names, r)
	if refusal != nil {
		refusal.Heard = ""
	}
	if refusal != nil || r.Spare {
		return change, refusal
	}
	return func() {
		members := s.membersAmong(names)
		s.forgetStrays(names)
		s.replacePending(MoveNodes, members, func(n *Node) bool { return n.Target != "" })
		s.replacePending(NodesOn, members, func(*Node) bool { return true })
		for _, n := range members {
			n.Down, n.Home = true, cmp.Or(n.Target, n.Home)
		}
		s.move(movesTo("", members))
		s.await(NodesOff, names)
	}, nil
}

func (s format2) membersAmong(names []string) (members []*Node) {
	for _, name := range names {
		if n := s.nodes[name]; n != nil {
			members = append(members, n)
		}
	}
	return members
}

// planOn waits only for the nodes that were off.
func (s format2) planOn(nodes []*Node) (func(), *Refusal) {
	var growth growth
	for _, n := range nodes {
		if n.Stage() == BeingRemoved {
			return nil, refuseRemoved(n)
		}
		if !n.member() {
			s.countEntry(&growth, n)
		}
	}
	returning := slices.DeleteFunc(nodes, func(n *Node) bool { return !n.Stage().IsSaidOff() })
	return func() {
		s.replacePending(NodesOff, returning, func(*Node) bool { return true })
		for i, to := range s.placeAtHome(returning) {
			n := returning[i]
			if n.Home, n.Down = "", false; n.member() {
				s.setTarget(n, to)
				continue
			}
			delete(s.off, n.Name)
			s.enter(n, to)
		}
		s.await(NodesOn, namesOf(returning))
	}, s.checkGrowth(growth)
}

// placeAtHome returns each node's enclave: its own, even if that has ended, or a new one if it has filled up.
func (s format2) placeAtHome(nodes []*Node) []string {
	homes, sizes := make([]string, len(nodes)), map[string]int{}
	for _, e := range s.Enclaves {
		sizes[e.Name] = e.Size
	}
	for i, n := range nodes {
		if sizes[n.Home] < s.MaxEnclave {
			homes[i] = n.Home
			sizes[n.Home]++
		}
	}
	spare, number := "", 0
	for i := range homes {
		if homes[i] != "" {
			continue
		}
		if spare == "" || sizes[spare] == s.MaxEnclave {
			spare, number = nextEnclaveName(number, func(name string) bool { return sizes[name] > 0 || s.Enclave(name) != nil })
		}
		homes[i] = spare
		sizes[spare]++
	}
	return homes
}

// planEndKeys takes only names that have a floor or a node, and ends no key with a higher serial.
func (s format2) planEndKeys(names []string, kind Kind) (func(), *Refusal) {
	for _, name := range names {
		if s.registered(name) == nil && !s.HasFloor(name) {
			return nil, unknownName(name)
		}
	}
	return func() {
		for _, name := range names {
			s.setKey(NodeKey{Node: name, Serial: s.Revision, Revoked: kind == RevokeKeys})
			s.unusedKeys[name] = true
		}
		s.await(kind, names)
	}, nil
}

// Jobs. They had no tags, and none was deferred. A list always went on with a run, and a start never did.

func (s format2) planStartJob(r *Request) (func(), *Refusal) {
	find := finder{state: s.State}
	places, refusal := find.placesOfJob(r.Name, r.Nodes)
	if refusal != nil {
		return nil, refusal
	}
	if len(places) == 0 {
		return nil, noneRegistered(r.Nodes)
	}
	j := (&Job{Name: r.Name, Title: r.Title, Owner: r.Owner, Priority: r.Priority, At: r.At}).On(s.seatsAt(places), "")
	if old := s.jobs[r.Name]; old != nil {
		j.KeepPins(old)
	} else {
		refusal = s.checkJobCount(len(s.jobs) + 1)
	}
	return func() { s.startJob(j, s.Revision) }, refusal
}

func (s format2) startJob(j *Job, asOf uint64) {
	s.endJob(j.Name)
	s.editJobs().Place(j, asOf, s.jobsPerNode)
}

func (s format2) planReconcile(r *Request) (func(), *Refusal) {
	asOf := cmp.Or(r.AsOf, s.Revision)
	plan, refusal := s.readList(r, asOf)
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		if s.isScheduler(r.Actor) {
			s.Reconciled = Reconciliation{r.Actor, r.At}
		}
		s.jobChanges.Listed = true
		s.endAll(func(j *Job) bool { return !plan.kept[j] && j.Started <= asOf })
		for _, j := range plan.amended {
			s.editJobs().Amend(s.jobs[j.Name], j)
		}
		for _, j := range plan.starts {
			s.startJob(j, min(asOf, s.Revision-1))
		}
	}, s.checkJobCount(len(plan.kept) + len(plan.starts))
}

func (s format2) readList(r *Request, asOf uint64) (listPlan, *Refusal) {
	newer := func(j *Job) bool { return j != nil && j.Started > asOf }
	ahead := make([]uint8, len(s.nodes))
	full := func(place int) bool { return int(ahead[place])+s.seats[place].Count(newer) >= s.jobsPerNode }
	plan, settled, find := listPlan{kept: map[*Job]bool{}}, s.settledSince(asOf), finder{state: s.State}
	for _, line := range slices.Backward(r.Jobs) {
		places, refusal := find.placesOfJob(line.Name, line.Nodes)
		if refusal != nil {
			return plan, refuse(Invalid, "job %.60q: %s", line.Name, refusal.Message)
		}
		old := s.jobs[line.Name]
		if places = slices.DeleteFunc(places, full); settled[line.Name] || newer(old) || len(places) == 0 {
			continue
		}
		for _, place := range places {
			ahead[place]++
		}
		settled[line.Name] = true
		j := (&Job{Name: line.Name, Title: line.Title, Owner: line.Owner, Priority: line.Priority, At: r.At}).On(s.seatsAt(places), "")
		if old != nil {
			j.Title, j.Owner, j.At = cmp.Or(j.Title, old.Title), cmp.Or(j.Owner, old.Owner), old.At
			j.KeepPins(old)
		}
		if !j.Continues(old) || j.Priority != old.Priority || j.Title != old.Title {
			plan.starts = append(plan.starts, j)
			continue
		}
		if plan.kept[old] = true; j.Owner != old.Owner {
			plan.amended = append(plan.amended, j)
		}
	}
	return plan, nil
}
