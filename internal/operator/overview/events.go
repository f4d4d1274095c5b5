package overview

import (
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
	led      time.Time               // when
	term     uint64                  // in which this root last led

	elected time.Time

	counts []answering // of the last lease term
	served int         // nodes that had leases, at the last event or the highest since
	fallen bool        // many were said to have fallen, and not to be back
}

type answering struct {
	at    time.Time
	nodes int
	cause string // of the others' silence
}

// Follow is called on the loop of a root that knows another to lead. It costs a step for each enclave.
func (w *Watcher) Follow(now time.Time, leader int, s *state.State) {
	*w = Watcher{managers: make(map[string]wire.Session, len(s.Enclaves)), leader: leader, led: now}
	for _, e := range s.Enclaves {
		w.managers[e.Name] = e.Manager
	}
}

// Lead returns what has happened since the last call, on a root that leads. The samples are those
// from before the summary, earlier leaders' included.
func (w *Watcher) Lead(id int, term uint64, s *Summary, samples []api.Sample) (events []state.Request) {
	add := func(kind state.Kind, text string) {
		if text != "" {
			events = append(events, state.Request{Kind: kind, Title: text, At: s.AgreedTime().UnixMilli()})
		}
	}
	if term != w.term {
		add(state.Fell, w.leaderless(s.Time))
		if len(events) > 0 { // that says it of all nodes
			samples = nil
		}
		add(state.Elected, w.election(id, term))
		w.resume(s, samples)
	}
	w.leader, w.led, w.term = id, s.Time, term
	add(state.TookOver, w.takeovers(s))
	add(w.falls(s))
	return events
}

// resume works out what the last leader knew, so that a fall or a return during an election is still told.
func (w *Watcher) resume(s *Summary, samples []api.Sample) {
	w.elected, w.served, w.fallen = s.Time, 0, false
	var told state.Request
	for _, e := range s.events {
		if e.Request.Kind == state.Fell || e.Request.Kind == state.Returned {
			told = e.Request
		}
	}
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

func (w *Watcher) leaderless(now time.Time) string {
	gap := now.Sub(w.led)
	if w.leader == 0 || gap <= lease.Stretch(lease.RootTerm) {
		return ""
	}
	return fmt.Sprintf("all nodes fell to their floors, as no root led for about %v", gap.Round(time.Second))
}

func (w *Watcher) takeovers(s *Summary) string {
	moved, managers := map[string][]string{}, make(map[string]wire.Session, len(s.enclaves))
	for _, e := range s.enclaves {
		before := w.managers[e.Name]
		managers[e.Name] = e.manager
		if before == e.manager || before == (wire.Session{}) {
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

// falls takes a node that has not answered for a whole lease to be at its floor.
func (w *Watcher) falls(s *Summary) (state.Kind, string) {
	u := s.Usage()
	w.counts = slices.DeleteFunc(w.counts, func(a answering) bool { return s.Time.Sub(a.at) > lease.NodeTerm })
	w.counts = append(w.counts, answering{s.Time, u.Answering, s.silence()})
	// The cause is that of the best moment too. A manager that is late just now did not make them fall.
	best := slices.MaxFunc(w.counts, func(a, b answering) int { return a.nodes - b.nodes })
	served := best.nodes
	lost, silent := w.served-served, u.Nodes-served
	switch {
	case min(lost, silent) >= many(u.Nodes) && s.Time.Sub(w.elected) >= lease.NodeTerm: // a new leader has yet to hear them
		w.served, w.fallen = served, true
		return state.Fell, fmt.Sprintf("%d of %d nodes fell to their floors, as %s", min(lost, silent), u.Nodes, best.cause)
	case w.fallen && silent < many(u.Nodes):
		w.served, w.fallen = served, false
		return state.Returned, fmt.Sprintf("%d of %d nodes answer again", served, u.Nodes)
	}
	w.served = min(max(w.served, served), u.Nodes)
	return "", ""
}

// silence says where nodes do not answer.
func (s *Summary) silence() string {
	var unserved, partly []string
	for _, e := range s.enclaves {
		if !e.Answering {
			unserved = append(unserved, e.Name)
		} else if int(e.Totals.Answering) < e.nodes {
			partly = append(partly, e.Name)
		}
	}
	var causes []string
	if len(unserved) > 0 {
		causes = append(causes, "no manager answered for "+briefList(unserved))
	}
	if len(partly) > 0 {
		causes = append(causes, "agents did not answer in "+briefList(partly))
	}
	return strings.Join(causes, ", and ")
}
