package presence

import (
	"maps"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// twinWait is how long a node's machine must be silent before a second machine
// under its name gets the lease. A shorter pause costs the first one nothing, and a replacement is at its floor meanwhile.
const twinWait = 3 * time.Second

// twinLookGap spaces the looks at such nodes. Managers send readings no more often.
const twinLookGap = time.Second

// twins watches the nodes under whose names a second machine is heard. If only that one
// runs, as when a node has been replaced and has a new address, it gets the lease.
// A wrong guess is safe: both floors stay reserved, and the lease is waited out.
type twins struct {
	silentSince map[string]clock.Time // by node; Never while its own machine answers
	looked      clock.Time
}

// WatchTwin is called when a second machine is heard under a member's name.
func (h *Listener) WatchTwin(node string) {
	t := &h.twins
	if t.silentSince == nil {
		t.silentSince = map[string]clock.Time{}
	}
	if _, watched := t.silentSince[node]; !watched {
		t.silentSince[node] = clock.Never
	}
}

// Handovers returns the leases that should go to a second machine now.
func (h *Listener) Handovers(now clock.Time) (handovers []state.Handover) {
	t := &h.twins
	if len(t.silentSince) == 0 || now.Sub(t.looked) < twinLookGap {
		return nil
	}
	t.looked = now
	for _, name := range slices.Sorted(maps.Keys(t.silentSince)) {
		n := h.state.Node(name)
		id, heard := h.recently(speaker{name, true})
		if n == nil || !heard {
			delete(t.silentSince, name)
			continue
		}
		// A successor that waits for a hold may itself reboot at another address meanwhile.
		successorIsGone := h.state.HoldsUpSuccessor(n) && !n.IsSuccessor(id) && !h.HearsSeveralStrays(name)
		if _, isDue := h.state.CoverNeeds(n); isDue && !successorIsGone && h.leader.ShowsSilent(now, n) && !h.HearsOwn(name) {
			handovers = append(handovers, state.Handover{Node: name, ID: n.Successor.Hardware.ID})
		}
		// A leave that is under way is let finish first. With a hold it may never, unless the manager is told of the successor.
		leavesAnyway := n.Successor != nil && !successorIsGone || n.Leaving != 0 && n.Hold() == 0
		if !h.leader.ShowsSilent(now, n) || h.HearsOwn(name) || leavesAnyway {
			t.silentSince[name] = clock.Never
			continue
		}
		t.silentSince[name] = min(t.silentSince[name], now)
		if now.Sub(t.silentSince[name]) >= twinWait {
			handovers = append(handovers, state.Handover{Node: name, ID: id})
			t.silentSince[name] = clock.Never
		}
	}
	return handovers
}

// HeardSuccessorSince reports whether the second machine that was last heard under the node's name is its
// successor, and was heard after a time on the listening clock.
func (h *Listener) HeardSuccessorSince(n *state.Node, since clock.Time) bool {
	last, heard := h.last(speaker{n.Name, true})
	return heard && last.at > since && last.id == n.Successor.Hardware.ID
}
