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

// twinLookGap spaces the looks at those nodes. Each asks for readings, and heeds those of the last two.
const twinLookGap = time.Second

// twins watches the nodes under whose names a second machine is heard. If only that one
// runs, as when a node has been replaced and has a new address, it gets the lease.
// A wrong guess is safe: both floors stay reserved, and the lease is waited out.
type twins struct {
	silentSince map[string]clock.Time // by node; Never while its own machine answers
	looked      clock.Time
}

// NoteTwin is called when a second machine is heard under a node's name.
func (w *Watch) NoteTwin(node string) {
	t := &w.twins
	if t.silentSince == nil {
		t.silentSince = map[string]clock.Time{}
	}
	if _, watched := t.silentSince[node]; !watched {
		t.silentSince[node] = clock.Never
	}
}

// Handovers returns the leases that should go to a second machine now.
func (w *Watch) Handovers(now clock.Time) (handovers []state.Handover) {
	t := &w.twins
	if len(t.silentSince) == 0 || now.Sub(t.looked) < twinLookGap {
		return nil
	}
	t.looked = now
	enclaves := map[string]bool{}
	for name := range t.silentSince {
		n := w.State.Node(name)
		if _, heard := w.Hearing.recently(speaker{name, true}); n != nil && heard {
			enclaves[n.Enclave] = true
		} else {
			delete(t.silentSince, name)
		}
	}
	w.askForReadings(now, enclaves)
	signsOf := w.signsOf(now, enclaves, now.Add(-2*twinLookGap))
	for _, name := range slices.Sorted(maps.Keys(t.silentSince)) {
		s := signsOf(name)
		if !s.silent || w.State.Node(name).Leaving != 0 {
			t.silentSince[name] = clock.Never
			continue
		}
		t.silentSince[name] = min(t.silentSince[name], now)
		if now.Sub(t.silentSince[name]) >= twinWait {
			handovers = append(handovers, state.Handover{Node: name, ID: s.strayID})
			t.silentSince[name] = clock.Never
		}
	}
	return handovers
}
