package root

import (
	"sync"

	"wattlease/internal/root/state"
)

// Snapshot implements consensus.Machine. The state is lent out while it is captured, as for a long entry, which
// takes up to 0.25 s at 250,000 nodes. Building a second state from the log would spare that wait, and double the memory.
func (r *Root) Snapshot() func() []byte {
	if r.behind() {
		return nil
	}
	capture := sync.OnceValue(r.state.Capture)
	r.Look(r.state.EffortToSnapshot(), func(*state.State) { capture() })
	return sync.OnceValue(func() []byte { return capture()() })
}

// mustRead is for stored data. That is checksummed and its format checked, so an error is a
// bug. Skipping an entry could lose a saved change.
func mustRead[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
