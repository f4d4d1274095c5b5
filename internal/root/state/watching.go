package state

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// A watched node is leased like any other, so a pilot runs the very controller that will later enforce. But the node
// draws what it likes. So no limit over it is called enforced, and the state adds up how the real draw compares with each such limit.

// Unguarded reports whether the node is meant to obey, while its agent says that nothing caps it.
// The leader records such a node as overdrawn, so one guard that was started wrongly lifts no limit.
func (n *Node) Unguarded() bool {
	meant := n.Sheet.Mode
	return n.Hardware != nil && meant != datasheet.Watch && (n.Hardware.Mode != meant || n.MayBeReal()) && n.Hardware.Mode != datasheet.Enforce
}

// unguardedOn is Unguarded for another machine under the node's name.
func (n *Node) unguardedOn(h *datasheet.Hardware) bool {
	return (&Node{Sheet: n.Sheet, Hardware: h, amongReal: n.amongReal}).Unguarded()
}

// UnguardedDraw returns the most that the node's machine can draw if it is Unguarded, or has rebooted and is about to be, and otherwise 0.
func (n *Node) UnguardedDraw() power.Watts {
	if next := n.Successor; next != nil && next.Addr == n.Addr && n.unguardedOn(next.Hardware) {
		return next.Hardware.Max
	}
	if n.Unguarded() {
		return n.Hardware.Max
	}
	return 0
}

// IsUnguardedStray is like Unguarded. A machine that has no node is meant to obey, unless all nodes are only watched.
func (s *State) IsUnguardedStray(stray Stray) bool {
	if n := s.registered(stray.Node); n != nil {
		return (&Node{Sheet: n.Sheet, amongReal: s.HasReal}).unguardedOn(stray.Hardware)
	}
	return stray.Hardware != nil && (stray.Hardware.Mode == datasheet.Watch || stray.MayBeReal()) && slices.ContainsFunc(s.Enclaves, (*Enclave).capsSomeNode)
}

func (e *Enclave) capsSomeNode() bool {
	return slices.ContainsFunc(e.Members, func(n *Node) bool { return n.Sheet.Mode != datasheet.Watch })
}

func (n *Node) watched() bool { return n.Sheet.Mode == datasheet.Watch || n.Unguarded() }

// watchedIf completes the sums of one machine, after withOverdraw.
func (f floorSums) watchedIf(watched bool) floorSums {
	if watched {
		f.watched, f.uncapped = 1, f.capacity-f.reserved-f.aside
	}
	return f
}

// Watched returns how many machines are only watched.
func (s *State) Watched() int { return s.floors.watched }

// Watched returns how many of the circuit's machines are only watched.
func (c *Circuit) Watched() int { return c.floors.watched }

// EndsWatching reports whether some node is as Node.WasWatched says.
func (s *State) EndsWatching() bool { return s.floors.wasWatched > 0 }

// refuseMode refuses to register a mode that the node's agent does not have yet.
func (n *Node) refuseMode(sheet *datasheet.Sheet) *Refusal {
	after := Node{Sheet: sheet, Hardware: n.Hardware}
	if sheet.Mode == n.Sheet.Mode || !n.member() || !after.Unguarded() {
		return nil
	}
	if !n.Hardware.HasTimer() && n.Hardware.Mode == datasheet.Watch {
		return refuse(Conflict, "the agent of %s only watches, so nothing would hold the node; name it under `enforce` in the file of BMCs, restart that agent, and give it a few seconds", n.Name)
	}
	return refuse(Conflict, "the agent of %s has the mode %v, so nothing would hold the node; first run it with `wattlease-guard enforce`", n.Name, n.Hardware.Mode)
}

// limitsWatched reports whether a request that has just been saved sets a limit over some watched machine.
func (s *State) limitsWatched(r *Request) bool {
	kind, known := kinds[r.Kind] // a recovery's line in the history has no row
	return known && s.Watched() > 0 && kind.bounds(s, r)
}

// These fill the column bounds.

func boundsNothing(*State, *Request) bool { return false }

func boundsAll(*State, *Request) bool { return true }

func boundsHall(s *State, r *Request) bool { return s.Enclave(r.Name).Hall.Terms.Watched > 0 }

func boundsByLimit(s *State, r *Request) bool {
	limit, _ := s.Schedule.Limit(r.Name)
	return limit.Circuit == "" || s.watchesIn(limit.Circuit)
}

func boundsCircuit(s *State, r *Request) bool { return s.watchesIn(r.Name) }

func boundsCircuits(s *State, r *Request) bool {
	return slices.ContainsFunc(r.Circuits, func(c ListedCircuit) bool { return s.watchesIn(c.Name) })
}

func boundsJob(s *State, r *Request) bool {
	return slices.ContainsFunc(s.jobsCalled(r.Name), s.jobLimitsWatched)
}

func boundsNodes(s *State, r *Request) (watched bool) {
	_ = hostlist.Each(r.Nodes, func(name []byte) { // The request has been checked.
		n := s.registered(string(name))
		watched = watched || n != nil && n.watched()
	})
	return watched
}

func (s *State) watchesIn(circuit string) bool {
	return s.Circuit(circuit) != nil && s.Circuit(circuit).Watched() > 0
}

// noteWatchedSince takes a change whose wait is over. A machine that has gone back to watching meanwhile has only pretended to obey it.
func (s *State) noteWatchedSince(p Pending) {
	i, found := s.findChange(p.Revision)
	if !found || s.Format() < Format5 || s.Watched() == 0 || s.History[i].Watched {
		return
	}
	change, whole := *s.History[i], s.History[i].Request
	whole.Nodes, whole.Circuits = p.Named, nil // the history cuts long lists short
	for _, l := range p.Limits {
		whole.Circuits = append(whole.Circuits, ListedCircuit{Name: l.Circuit})
	}
	if change.Watched = s.limitsWatched(&whole); change.Watched {
		s.History = slices.Clone(s.History) // readers share it
		s.History[i] = &change
	}
}

func (s *State) jobLimitsWatched(j *Job) bool {
	return j.Range.Max != 0 && slices.ContainsFunc(s.seatsOf(j), func(seat *seat) bool { return seat.Node.watched() })
}

// startedWatched is like limitsWatched, for a running job whose notice is not in the history.
func (s *State) startedWatched(revision uint64) bool {
	limits := func(j *Job) bool { return j.Started == revision && s.jobLimitsWatched(j) }
	return s.Watched() > 0 && slices.ContainsFunc(slices.Collect(s.Jobs()), limits)
}

// Watching is what the leader has seen of the limits over watched machines, for some time.
type Watching struct {
	For   time.Duration
	Draws []WatchedDraw
}

// WatchedDraw sums the readings under one limit.
type WatchedDraw struct {
	_        struct{}    `cbor:",toarray"`
	Circuit  string      // empty for the machine's ceiling
	Draw     power.Watts // the real one
	Withheld power.Watts // the part of it that the watched nodes' settings would have withheld
}

// WatchTotal adds up all the time for which a limit was over watched machines.
type WatchTotal struct {
	Circuit                string        // empty for the machine's ceiling
	For, Over              time.Duration // Over is the part in which the draw was above the limit
	Peak                   power.Watts
	Joules, WithheldJoules int64
}

// watchTotals are in the order of their circuits' names.
type watchTotals []WatchTotal

func (all watchTotals) find(circuit string) (int, bool) {
	return slices.BinarySearchFunc(all, circuit, func(t WatchTotal, name string) int { return cmp.Compare(t.Circuit, name) })
}

// Of returns the total of a circuit, or that of the machine for an empty name. It is zero if nothing there was ever watched.
func (all watchTotals) Of(circuit string) WatchTotal {
	if i, found := all.find(circuit); found {
		return all[i]
	}
	return WatchTotal{}
}

func (s *State) addWatching(w Watching) {
	if len(w.Draws) == 0 {
		return
	}
	removed := func(circuit string) bool { return circuit != "" && s.Circuit(circuit) == nil }
	totals := slices.DeleteFunc(slices.Clone(s.WatchTotals), func(t WatchTotal) bool { return removed(t.Circuit) })
	for _, d := range w.Draws {
		if removed(d.Circuit) {
			continue
		}
		i, found := totals.find(d.Circuit)
		if !found {
			totals = slices.Insert(totals, i, WatchTotal{Circuit: d.Circuit})
		}
		limit := s.Ceiling()
		if d.Circuit != "" {
			limit = s.Circuit(d.Circuit).Ceiling()
		}
		totals[i].add(d, w.For, limit)
	}
	s.WatchTotals = totals
}

func (t *WatchTotal) add(d WatchedDraw, span time.Duration, limit power.Watts) {
	t.For, t.Peak = t.For+span, max(t.Peak, d.Draw)
	t.Joules += int64(d.Draw) * span.Milliseconds() / 1000
	t.WithheldJoules += int64(d.Withheld) * span.Milliseconds() / 1000
	if d.Draw > limit {
		t.Over += span
	}
}

// uncapped returns the most that a hall can draw beyond its lease, if it has watched machines or a recovery has lost its loan.
func (h *Hall) uncapped() power.Watts {
	if h.Terms.Watched == 0 && !h.Doubted {
		return 0
	}
	return h.Terms.Capacity
}
