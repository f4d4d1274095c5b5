package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Watcher finds the events that the history records, in what a root sees a few times a second.
type Watcher struct {
	managers map[string]wire.Session // by enclave
	leader   int                     // the last root that was known to lead; 0 for none
	term     uint64                  // in which this root last led

	borrowing map[string]bool // by hall

	elected time.Time
	told    []int64 // the times of the falls that are in the history or on their way there, in order

	counts []answering // of the last root term
	served int         // nodes that had leases, at the last event or the highest since
	fallen bool        // many were said to have fallen, and not to be back
	held   bool        // that was said of a recovery which is not over
	rose   time.Time   // when served last did

	recovered, released int64 // the times of the last recovery's fall and of the return after it, or 0
}

type answering struct {
	at    time.Time
	nodes int
	cause string // of the others' silence

	reported bool // every enclave's manager was heard
}

// Follow is called on the loop of a root that knows another to lead. It costs a step for each enclave.
func (w *Watcher) Follow(leader int, s *state.State) {
	*w = Watcher{managers: make(map[string]wire.Session, len(s.Enclaves)), leader: leader}
	for _, e := range s.Enclaves {
		w.managers[e.Name] = e.Manager
	}
}

// Lead returns what has happened since the last call, on a root that leads. The samples are those
// from before the summary, earlier leaders' included.
func (w *Watcher) Lead(id int, term uint64, s *Summary, samples []api.Sample) (events []state.Request) {
	add := func(event state.Request) {
		if event.Title == "" {
			return
		}
		event.At = cmp.Or(event.At, s.AgreedTime().UnixMilli())
		events = append(events, event)
		if w.noteRecovery(&event); event.Kind == state.Fell {
			w.told = append(w.told[max(len(w.told)-state.MaxEvents, 0):], event.At)
			slices.Sort(w.told)
		}
	}
	if term != w.term {
		add(state.Request{Kind: state.Elected, Title: w.election(id, term)})
		w.resume(s, samples)
	}
	w.leader, w.term = id, term
	add(state.Request{Kind: state.Contact, Title: w.contacts(s)})
	if s.IsSite { // a silent hall's nodes do not fall
		return events
	}
	add(state.Request{Kind: state.TookOver, Title: w.takeovers(s)})
	add(w.falls(s))
	add(w.pastFall(s))
	return events
}

// resume works out what the last leader knew, so that a fall or a return during an election is still told.
func (w *Watcher) resume(s *Summary, samples []api.Sample) {
	w.elected, w.served, w.fallen, w.told = s.Time, 0, false, nil
	var told state.Request
	for _, e := range s.events {
		if e.Request.Kind == state.Fell || e.Request.Kind == state.Returned {
			told = e.Request
		}
		if w.noteRecovery(&e.Request); e.Request.Kind == state.Fell {
			w.told = append(w.told, e.Request.At)
		}
	}
	slices.Sort(w.told)
	w.held = strings.HasSuffix(told.Title, recoveryCause)
	for _, sample := range samples {
		if sample.UnixMS-s.Ahead.Milliseconds() >= told.At {
			w.served = min(max(w.served, sample.Answering), sample.Nodes)
			w.fallen = told.Kind == state.Fell && sample.Nodes-w.served >= many(sample.Nodes)
		}
	}
}

// many is as many nodes as the smallest enclave has, or half of a small cluster.
func many(nodes int) int { return min(lease.MinEnclave, nodes/2+1) }

func (w *Watcher) election(id int, term uint64) string {
	if w.leader == 0 || w.leader == id {
		return fmt.Sprintf("root %d was elected, in term %d", id, term)
	}
	return fmt.Sprintf("root %d was elected after root %d, in term %d", id, w.leader, term)
}

func (w *Watcher) takeovers(s *Summary) string {
	moved, managers := map[string][]string{}, make(map[string]wire.Session, len(s.enclaves))
	for _, e := range s.enclaves {
		before := w.managers[e.Name]
		managers[e.Name] = cmp.Or(e.manager, before) // An enclave with holds may be left with no manager.
		if before == managers[e.Name] || before == (wire.Session{}) || s.areSiblings(before, e.manager) {
			continue
		}
		how := fmt.Sprintf("from manager %d to manager %d", before.Manager, e.manager.Manager)
		if sameID := before.Manager == e.manager.Manager; sameID && s.managerIsUp(before) {
			how = fmt.Sprintf("from manager %d to another manager %[1]d", before.Manager)
		} else if sameID {
			how = fmt.Sprintf("back to manager %d after its restart", before.Manager)
		}
		moved[how] = append(moved[how], e.Name)
	}
	w.managers = managers
	var parts []string
	for _, how := range slices.Sorted(maps.Keys(moved)) {
		parts = append(parts, hostlist.Compress(moved[how])+" went "+how)
	}
	return shorten(strings.Join(parts, "; "))
}

// falls takes a node to be at its floor if it has said for a whole lease that it has none, or has been silent for that long and does not keep its setting.
func (w *Watcher) falls(s *Summary) state.Request {
	u := s.Usage()
	if s.capUnnamed && s.RecoveredIn == 0 { // a new cluster, whose nodes have had nothing to lose
		return state.Request{}
	}
	if s.heldByRecovery() { // its nodes may have leases, but only of their floors
		return w.recoveryFall(u.Nodes)
	}
	wasHeld := w.held
	w.fallen, w.held = w.fallen || w.held, false
	leased := u.Answering
	for _, e := range s.enclaves {
		leased -= min(e.Lapses.Unleased, e.usage().Answering)
	}
	for _, e := range s.view.Enclaves {
		leased = min(leased+e.Keeping, u.Nodes)
	}
	w.counts = append(w.countsOver(s.Time, lease.Stretch(lease.RootTerm)), answering{s.Time, leased, s.silence(), s.Reported()})
	// The cause is that of the best moment too. A manager that is late just now did not make them fall.
	byNodes := func(a, b answering) int { return a.nodes - b.nodes }
	best := slices.MaxFunc(w.countsOver(s.Time, lease.NodeTerm), byNodes)
	if !best.reported { // a manager that this root does not hear may go on renewing leases for longer
		best = slices.MaxFunc(w.counts, byNodes)
	}
	served := best.nodes
	lost, silent := w.served-served, u.Nodes-served
	if lost < 0 {
		w.rose = s.Time
	}
	switch {
	case wasHeld && silent < many(u.Nodes):
		w.served, w.fallen = served, false
		return state.Request{Kind: state.Returned, Title: "the recovery is over, so nodes may leave their floors"}
	case min(lost, silent) >= many(u.Nodes) && s.Time.Sub(w.elected) >= lease.NodeTerm: // a new leader has yet to hear them
		w.served, w.fallen = served, true
		return fallEvent(min(lost, silent), u.Nodes, best.cause)
	case w.fallen && (silent == 0 || silent < many(u.Nodes) && s.Time.Sub(w.rose) >= stragglerWait):
		w.served, w.fallen = served, false
		return state.Request{Kind: state.Returned, Title: fmt.Sprintf("%d of %d nodes answer again", served, u.Nodes)}
	}
	w.served = min(max(w.served, served), u.Nodes)
	return state.Request{}
}

const recoveryCause = "the roots were recovered"

// recoveryFall returns an event only once in each recovery.
func (w *Watcher) recoveryFall(nodes int) (event state.Request) {
	if !w.held && nodes > 0 {
		w.held, w.served, event = true, 0, fallEvent(nodes, nodes, recoveryCause)
	}
	return event
}

// noteRecovery takes the history's events in order.
func (w *Watcher) noteRecovery(event *state.Request) {
	if event.Kind == state.Fell && strings.HasSuffix(event.Title, recoveryCause) {
		w.recovered, w.released = event.At, 0
	} else if event.Kind == state.Returned && w.released == 0 {
		w.released = event.At
	}
}

// inRecovery reports whether a lapse met the time for which the history has all nodes at their floors anyway.
func (w *Watcher) inRecovery(l lapse) bool {
	return w.recovered != 0 && l.until.UnixMilli() >= w.recovered && (w.released == 0 || l.from.UnixMilli() <= w.released)
}

// countsOver returns the newest counts that span at least that time, so that a gap between two is not taken for silence.
func (w *Watcher) countsOver(now time.Time, span time.Duration) []answering {
	counts := w.counts
	for len(counts) > 1 && now.Sub(counts[1].at) >= span {
		counts = counts[1:]
	}
	return counts
}

// silence says why nodes have no leases.
func (s *Summary) silence() string {
	var unserved, partly, unleased []string
	for _, e := range s.enclaves {
		if !e.Answering {
			unserved = append(unserved, e.Name)
		} else if int(e.Totals.Answering) < e.nodes {
			partly = append(partly, e.Name)
		}
		if e.Lapses.Unleased > 0 {
			unleased = append(unleased, e.Name)
		}
	}
	var causes []string
	if len(unserved) > 0 {
		causes = append(causes, "no manager answered for "+briefList(unserved))
	}
	if len(partly) > 0 {
		causes = append(causes, "agents did not answer in "+briefList(partly))
	}
	if len(unleased) > 0 {
		causes = append(causes, "leases were not renewed in "+briefList(unleased))
	}
	return strings.Join(causes, ", and ")
}
