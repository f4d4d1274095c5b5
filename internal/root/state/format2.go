package state

import (
	"cmp"
	"maps"
	"slices"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/power"
	"wattlease/internal/root/seating"
)

// An entry of format 2 must do what it did when it was written. This file and format2requests.go have all that such an
// entry does differently from one of format 3, so they never change. Their state has none of the fields that came later.

// format2 is a State under the rules of format 2. Its methods hide the live ones of the same names.
type format2 struct {
	*State
	jobsPerNode int
}

// applyOld is Apply for an entry of format 1 or 2.
func (s *State) applyOld(index uint64, c Command) Result {
	if c.Format == Format1 {
		return asFormat1(s).apply(index, c)
	}
	old := format2{s, seating.MaxJobsPerNode}
	if c.Genesis != nil {
		old.begin(index, c.Genesis)
	}
	return old.enact(index, c, old.request, old.update)
}

func (s format2) enact(index uint64, c Command, request func(*Request) Result, update func(*Update)) (result Result) {
	if !s.Created() {
		return uncreated()
	}
	s.Revision, s.jobChanges = s.Base+index, JobChanges{Began: c.Genesis != nil}
	overdraws := s.takeOverdraws()
	switch {
	case c.Request != nil:
		s.advanceTime(c.Request.Now)
		s.jobChanges.At = c.Request.At
		result = request(c.Request)
	case c.Update != nil:
		s.advanceTime(c.Update.Now)
		update(c.Update)
		overdraws = append(overdraws, c.Update.Overdraws...)
	}
	fitOffers(s.Enclaves, s.headroom(s.Ceiling(), s.floors))
	for _, c := range s.touched {
		fitOffers(c.Parts, s.headroom(c.Ceiling(), c.floors))
	}
	s.joinTurns()
	if !s.frozen() {
		s.reserveFloors()
	}
	s.prunePending()
	s.followBounds(s.touched)
	s.touched = nil
	for _, o := range overdraws {
		if n := s.nodes[o.Node]; n != nil {
			s.setOverdraw(n, o.Draw)
		}
	}
	return result
}

// takeOverdraws keeps them from the live rules until the end of the entry. They were only recorded, and ended with their nodes' leases.
func (s format2) takeOverdraws() (taken []Overdraw) {
	for _, n := range s.overdrawn { // in any order
		taken = append(taken, Overdraw{Node: n.Name, Draw: n.Overdraw})
		s.setOverdraw(n, 0)
	}
	return taken
}

// headroom keeps watts for every floor that waits.
func (s format2) headroom(limit power.Watts, floors floorSums) power.Watts {
	floors.unmade = 0
	return s.State.headroom(limit, floors)
}

// joinTurns makes all waiting floors one turn, which is reserved once there is room for the whole.
func (s format2) joinTurns() {
	for len(s.turns) > 0 && s.turns[len(s.turns)-1].since != 0 {
		for _, n := range slices.Collect(maps.Values(s.turns[len(s.turns)-1].nodes)) {
			s.unreserve(n)
			n.RaiseSince, n.Entering = 0, false
			s.count(n)
		}
	}
}

// The first entry, and recoveries.

func (s format2) begin(index uint64, g *Genesis) {
	switch {
	case s.Created():
		if g.Recover && !s.recover(g, index) {
			s.recover(&Genesis{Epoch: g.Epoch, Feed: g.Feed}, index)
		}
	case g.Backup != nil:
		if backup, err := Restore(g.Backup); err == nil && backup.Created() && (format2{State: backup}).recover(g, index) {
			*s.State = *backup
		}
	default:
		g.format = Format3
		s.State.begin(index, g)
		for i := range s.Pending {
			s.Pending[i].Named, s.Pending[i].NamedCount = "", 0
		}
	}
}

// recover doubts no key, and only the circuits and limits that there are. It refuses only a cap above the feed.
func (s format2) recover(g *Genesis, index uint64) (done bool) {
	feed := cmp.Or(s.Feed, max(s.Cap, g.Feed))
	if g.Cap > feed {
		return false
	}
	s.Feed, s.Doubts = feed, s.Doubts|DoubtFeed
	if len(s.Circuits) > 0 {
		s.Doubts |= DoubtCircuits
	}
	if s.Schedule.Used() {
		s.Doubts |= DoubtLimits
	}
	epoch := max(g.Epoch, s.Epoch+1)
	s.Base = s.Revision + (epoch-s.Epoch)*revisionsPerSecond
	s.Gaps = append(slices.Clip(s.Gaps), Gap{After: s.Revision, Recovery: s.Base + index})
	s.Epoch, s.Revision = epoch, s.Base+index
	s.Recovering, s.LastFound, s.FormerCap = true, 0, cmp.Or(s.Cap, s.FormerCap)
	s.touchAllCircuits()
	s.setCap(Restored, g.Cap)
	s.remember(&Request{Kind: Restored, Watts: g.Cap, At: int64(g.Epoch) * 1000}, Result{Revision: s.Revision})
	s.distrustMachines(0)
	for name := range s.strays {
		s.forgetKnownFloors(name)
	}
	return true
}

// forgetKnownFloors follows a recovery's guess of some strays' floors, which took the place of all that was known.
func (s format2) forgetKnownFloors(name string) {
	for i, stray := range s.strays[name] {
		if stray.Known != 0 {
			s.strays[name][i].Known = 0
			s.countFloors(s.CircuitOf(name), floorSums{found: -stray.Known})
		}
	}
}

// The leader's entries.

func (s format2) update(u *Update) {
	s.setLeases(u.Leases, u.PartLeases, s.headroom)
	for _, name := range u.Gone {
		s.dropStrays(name)
	}
	for _, a := range u.Announcements() {
		s.hear(&a)
	}
	s.transfer(s.progress(u.Progress))
	rest := Update{Assignments: u.Assignments, Handovers: u.Handovers, Feed: u.Feed}
	if u.Quiet == s.LastFound {
		rest.Quiet = u.Quiet
	}
	s.State.update(&rest)
	s.regroup(u.Moves)
}

func (s format2) hear(a *Announcement) {
	if n := s.hearMachine(a); n != nil {
		floor := s.describe(n, a)
		n.Clamped = false
		s.followDevice(n, a, floor)
	}
	s.forgetKnownFloors(a.Node)
}

// unclamp keeps room for a floor that the node's device cannot take.
func (s format2) unclamp(n *Node) {
	if n.Clamped {
		n.Clamped = false
		s.reserve(n, n.Reserved)
	}
}

func (s format2) transfer(released []*Node) {
	if len(released) == 0 {
		return
	}
	s.takeOut(released)
	for _, n := range released {
		if n.Target == "" {
			s.depart(n)
			continue
		}
		s.join(n)
		if n.Successor != nil {
			s.changeMachine(n)
			s.unclamp(n)
		}
	}
	s.endEmptyEnclaves()
}

// depart has a node that goes off keep all of a recovery's guess.
func (s format2) depart(n *Node) {
	s.State.depart(n)
	if off := s.off[n.Name]; off != nil {
		off.Dormant, off.DormantMin = max(n.Reserved, n.Dormant), 0
	}
	s.forgetFirstKey(n.Name)
}

// forgetFirstKey follows a node's removal, after which only an ended key was kept on record.
func (s format2) forgetFirstKey(name string) {
	if s.keys[name].Serial == 0 {
		delete(s.keys, name)
	}
}

// regroup may undo an operator's move.
func (s format2) regroup(moves []Move) {
	seen := make(map[string]bool, len(moves))
	for _, m := range moves {
		if n := s.nodes[m.Node]; n == nil || n.Leaving != 0 || seen[m.Node] || m.To == "" {
			return
		}
		seen[m.Node] = true
	}
	if len(moves) > 0 && s.checkSizes(moves) == nil {
		s.move(moves)
	}
}

// move sends no node that is off after its neighbours.
func (s format2) move(moves []Move) {
	off := s.off
	s.off = nil
	s.State.move(moves)
	s.off = off
}

// checkSizes lets an enclave that is too small already shrink further.
func (s format2) checkSizes(moves []Move) *Refusal {
	growth := map[string]int{}
	for _, m := range moves {
		from := ""
		if n := s.nodes[m.Node]; n != nil {
			from = n.Target
		}
		growth[from]--
		growth[m.To]++
	}
	total := -growth[""]
	for _, e := range s.Enclaves {
		total += e.Size
	}
	delete(growth, "")
	for _, name := range slices.Sorted(maps.Keys(growth)) {
		before, least := 0, min(s.MinEnclave, total)
		if e := s.Enclave(name); e != nil {
			before = e.Size
		}
		if before != 0 && before < least {
			least = 1
		}
		if size := before + growth[name]; size != 0 && (size < least || size > s.MaxEnclave) {
			return s.refuseSize(name, size)
		}
	}
	return nil
}

// Time.

// advanceTime carries no ramp over a jump of the clocks.
func (s format2) advanceTime(now calendar.Period) {
	if now.Until == 0 {
		return
	}
	sc := &s.Schedule
	sc.Now = sc.After(now)
	if window := s.WindowAt(sc.Now); window != sc.Window {
		sc.Window = window
		s.changeSchedule(s.updateCeiling)
	}
}

// changeSchedule lets no limit that waits follow its rising ramp. That rise replaced it.
func (s format2) changeSchedule(change func()) {
	awaited := map[uint64]power.Watts{}
	for _, p := range s.Pending {
		if p.Kind == AddLimit {
			awaited[p.Revision] = p.Cap
		}
	}
	change()
	for i, p := range s.Pending {
		s.Pending[i].Cap = cmp.Or(awaited[p.Revision], p.Cap)
	}
	s.markReplaced(s.Schedule.hasLifted)
}

// Pending changes. Each kept only the nodes and circuits that it still waited for, and none waited for sensors.

func (s format2) checkPending(kind Kind) *Refusal {
	allowance := 1
	if kind == NodesOff {
		allowance = 2
	}
	awaited := s.pendingNames()
	if awaited >= allowance*s.maxPendingNames() {
		awaited = 0
		for _, p := range s.Pending {
			awaited += len(s.waiting(p)) + len(s.WaitingLimits(p))
		}
	}
	if !kind.waitsForNodes() || len(s.Pending) < allowance*MaxPending && awaited < allowance*s.maxPendingNames() {
		return nil
	}
	return tooManyWait(len(s.Pending))
}

func (s format2) await(kind Kind, names []string) {
	if s.pendingNames() >= s.maxPendingNames() {
		s.dropDoneNames()
	}
	p := Pending{Revision: s.Revision, Kind: kind, Nodes: names}
	p.Nodes = s.waiting(p)
	s.Pending = append(s.Pending, p)
}

func (s format2) waiting(p Pending) (names []string) {
	for _, name := range p.Nodes {
		if s.waitsFor(p, name) {
			names = append(names, name)
		}
	}
	return names
}

// waitsFor takes any reserve for room.
func (s format2) waitsFor(p Pending, name string) bool {
	if n := s.nodes[name]; n != nil && (p.Kind == AddNodes || p.Kind == NodesOn) {
		return n.Reserved < n.reserveGoal()
	}
	return s.State.waitsFor(p, name)
}

func (s format2) dropDoneNames() {
	for i, p := range s.Pending {
		s.Pending[i].Nodes, s.Pending[i].Limits = s.waiting(p), s.WaitingLimits(p)
	}
}

// replacePending is called before the nodes change. An earlier change is replaced
// only if it has that kind and still waits for a node on which this request undoes it.
func (s format2) replacePending(kind Kind, nodes []*Node, undoes func(*Node) bool) {
	undone, latest := map[string]bool{}, Pending{Kind: kind, Revision: s.Revision}
	for _, n := range nodes {
		undone[n.Name] = s.waitsFor(latest, n.Name) && undoes(n)
	}
	s.markReplaced(func(p Pending) bool {
		return p.Kind == kind && slices.ContainsFunc(p.Nodes, func(name string) bool { return undone[name] && s.waitsFor(p, name) })
	})
}

func (s format2) prunePending() {
	if s.Revision%fullPruneEvery == 0 {
		s.dropDoneNames()
	}
	kept, machine := s.Pending[:0], s.capBudget()
	for _, p := range s.Pending {
		for len(p.Nodes) > 0 && !s.waitsFor(p, p.Nodes[0]) {
			p.Nodes = p.Nodes[1:]
		}
		for len(p.Limits) > 0 && !s.awaitsLimit(p.Limits[0]) {
			p.Limits = p.Limits[1:]
		}
		if len(p.Nodes)+len(p.Limits) > 0 || s.awaitsCap(p, machine) {
			kept = append(kept, p)
		}
	}
	clear(s.Pending[len(kept):])
	s.Pending = kept
	s.pruneReadings(machine)
}
