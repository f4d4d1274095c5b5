package root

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

// twins watches the nodes under whose names a second machine is heard. If only that one
// runs, as when a node has been replaced and has a new address, it gets the lease.
// A wrong guess is safe: both floors stay reserved, and the lease is waited out.
type twins struct {
	silentSince map[string]clock.Time // by node; Never while its own machine answers
	looked      clock.Time
}

func (t *twins) watch(node string) {
	if t.silentSince == nil {
		t.silentSince = map[string]clock.Time{}
	}
	if _, watched := t.silentSince[node]; !watched {
		t.silentSince[node] = clock.Never
	}
}

// handovers returns the leases that should go to a second machine now.
func (t *twins) handovers(l *leader, now clock.Time) (handovers []state.Handover) {
	if len(t.silentSince) == 0 || now.Sub(t.looked) < inspectionGap {
		return nil
	}
	t.looked = now
	for _, name := range slices.Sorted(maps.Keys(t.silentSince)) {
		n := l.state.Node(name)
		id, heard := l.hearing.recently(speaker{name, true})
		if n == nil || !heard {
			delete(t.silentSince, name)
			continue
		}
		e := l.byName[n.Enclave]
		e.wantReadings(now)
		_, announced := l.hearing.recently(speaker{name, false})
		if announced || n.Leaving != 0 || !e.showsSilent(now, name) {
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

// showsSilent reports whether recent readings say that a node does not answer.
func (e *enclave) showsSilent(now clock.Time, node string) bool {
	readings := e.tenure.readings.whole
	i := slices.Index(readings.Names, node)
	return i >= 0 && now.Sub(readings.At) < 2*inspectionGap && !readings.Nodes[i].Heard()
}
