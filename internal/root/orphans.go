package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

const (
	// orphanWindow is how long an orphaned node's announcement counts.
	orphanWindow = 5 * time.Second
	// An orphan counts once it has announced itself again, at least orphanGap later. A node
	// that was cut off from everybody announces as it returns, and is served a moment later.
	// A takeover just then could cost it what is left of its lease.
	orphanGap = 250 * time.Millisecond
	// flightGap spaces an enclave's moves on its orphans' behalf. If one did not help,
	// the fault is probably the nodes', and each move reserves their watts again.
	flightGap = 30 * time.Second
)

// orphans are the witnesses of an enclave that reach the root but get no grants, by name.
type orphans map[string]orphan

// orphan has the arrival times of a run of announcements.
type orphan struct{ first, last clock.Time }

func (o *orphans) add(now clock.Time, node string) {
	if *o == nil {
		*o = orphans{}
	}
	heard, known := (*o)[node]
	if !known || now.Sub(heard.last) > orphanWindow {
		heard.first = now
	}
	(*o)[node] = orphan{heard.first, now}
}

func (o *orphans) count(now clock.Time) (lasting int) {
	for node, heard := range *o {
		if now.Sub(heard.last) > orphanWindow {
			delete(*o, node)
		} else if heard.last.Sub(heard.first) >= orphanGap {
			lasting++
		}
	}
	return lasting
}

// abandoned reports whether the enclave's manager, though the root confirms it,
// is cut off from a good part of its nodes.
func (e *enclave) abandoned(now clock.Time) bool {
	t := &e.tenure
	if t.since == 0 || now.Sub(t.since) < suspicion {
		t.orphans = nil // they were waiting for the root, or for this manager to begin
	}
	// If no manager can reach the nodes, moving on before their watts have been freed and
	// handed on would have the next one reserve them for as long again.
	if e.reserving(now) {
		return false
	}
	return (e.fled == 0 || now >= e.nextFlight) && t.orphans.count(now) > min(len(e.Members), lease.Witnesses)/4
}

// reserving reports whether a successor may still reserve the watts of nodes that it cannot
// reach, as it does until their leases have run out and settled.
func (e *enclave) reserving(now clock.Time) bool {
	longest := lease.Stretch(lease.RootTerm) + lease.Aftermath(e.Settle()) + steady
	return e.leader.fence.Less(e.tenure.Fence) && now.Sub(e.tenure.since) < longest
}

// noteOrphan ignores the nodes of a successor that is over its offer. It may renew no lease
// until it fits, and another would only begin that wait again.
func (e *enclave) noteOrphan(now clock.Time, node string) {
	if !e.reserving(now) || e.whole().account.Held() <= e.whole().account.Offer() {
		e.tenure.orphans.add(now, node)
	}
}
