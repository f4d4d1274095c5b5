package overview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/protocol/lease"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Watcher finds the events that the history records, in what a root sees a few times a second.
type Watcher struct {
	managers map[string]wire.Session // by enclave
	leader   int                     // the last root that was known to lead; 0 for none
	term     uint64                  // in which this root last led

	looks  []look // of the last lease term
	served int    // nodes that had leases, at the last event or the highest since
	fallen int    // nodes that were said to have fallen, and not to be back
}

// look is how much of the cluster answered at one time.
type look struct {
	summary        *Summary
	nodes, managed int // nodes that answered, and enclaves whose managers did
}

func lookAt(s *Summary) look {
	l := look{summary: s, nodes: s.Usage().Answering}
	for _, e := range s.enclaves {
		if e.Answering {
			l.managed++
		}
	}
	return l
}

// Follow is called on the loop of a root that knows another to lead. It costs a step for each enclave.
func (w *Watcher) Follow(leader int, s *state.State) {
	*w = Watcher{managers: make(map[string]wire.Session, len(s.Enclaves)), leader: leader}
	for _, e := range s.Enclaves {
		w.managers[e.Name] = e.Manager
	}
}

// Lead returns what has happened since the last call, on a root that leads. In a new term it
// asks for how long the nodes had no root, which is 0 if that cost them no lease.
func (w *Watcher) Lead(id int, term uint64, s *Summary, outage func() time.Duration) (events []state.Request) {
	add := func(kind state.Kind, text string) {
		if text != "" {
			events = append(events, state.Request{Kind: kind, Title: text, At: s.AgreedTime().UnixMilli()})
		}
	}
	if term != w.term {
		if gap := outage(); gap > 0 {
			add(state.Fell, fmt.Sprintf("all nodes fell to their floors, as no root led for about %v", gap.Round(time.Second)))
		}
		add(state.Elected, w.election(id, term))
	}
	w.leader, w.term = id, term
	add(state.TookOver, w.takeovers(s))
	add(w.falls(s))
	return events
}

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
		managers[e.Name] = e.manager
		if before == e.manager || before == (wire.Session{}) {
			continue
		}
		how := fmt.Sprintf("from manager %d to manager %d", before.Manager, e.manager.Manager)
		if before.Manager == e.manager.Manager {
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

// falls takes a node that has not answered for a whole lease to be at its floor. Many
// are as many as the smallest enclave has, or half of a small cluster.
func (w *Watcher) falls(s *Summary) (state.Kind, string) {
	u := s.Usage()
	w.looks = slices.DeleteFunc(w.looks, func(l look) bool { return s.Time.Sub(l.summary.Time) > lease.NodeTerm })
	w.looks = append(w.looks, lookAt(s))
	// The best look gives both the count and the cause, so a silence that was too short to cost a lease is in neither.
	best := slices.MaxFunc(w.looks, func(a, b look) int { return cmp.Or(a.nodes-b.nodes, a.managed-b.managed) })
	served, many := best.nodes, min(lease.MinEnclave, u.Nodes/2+1)
	lost, silent := w.served-served, u.Nodes-served
	switch {
	case min(lost, silent) >= many:
		w.served, w.fallen = served, silent
		return state.Fell, fmt.Sprintf("%d of %d nodes fell to their floors, as %s", min(lost, silent), u.Nodes, best.summary.silence())
	case w.fallen > 0 && silent < many:
		w.served, w.fallen = served, 0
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
