package root

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/protocol/lease"
)

const (
	// orphanWindow is how long an orphaned node's announcement counts.
	orphanWindow = 5 * time.Second
	// flightGap spaces an enclave's moves on its orphans' behalf. If one did not help,
	// the fault is probably the nodes', and each move reserves their watts again.
	flightGap = 30 * time.Second
)

// orphans are the witnesses of an enclave that reach the root but get no grants.
type orphans struct {
	since clock.Time
	nodes map[string]struct{}
}

func (o *orphans) add(now clock.Time, node string) {
	if o.nodes == nil || now.Sub(o.since) > orphanWindow {
		o.since, o.nodes = now, map[string]struct{}{}
	}
	o.nodes[node] = struct{}{}
}

// abandoned reports whether the enclave's manager, though the root confirms it,
// is cut off from a good part of its nodes.
func (e *enclave) abandoned(now clock.Time) bool {
	t := &e.tenure
	if t.since == 0 || now.Sub(t.since) < suspicion {
		t.orphans = orphans{} // they were waiting for the root, or for this manager to begin
	}
	// A successor reserves the watts of nodes that it cannot reach, for a term. If
	// no manager can reach them, moving on any sooner would never free those watts.
	if e.leader.fence.Less(t.Fence) && now.Sub(t.since) < lease.Stretch(lease.RootTerm)+time.Second {
		return false
	}
	return (e.fled == 0 || now >= e.nextFlight) && now.Sub(t.orphans.since) < orphanWindow && len(t.orphans.nodes) > min(len(e.Members), lease.Witnesses)/4
}
