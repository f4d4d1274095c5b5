package root

import (
	"sync"

	"wattlease/internal/root/state"
)

// replay makes snapshots without the live state, from the last snapshot and the entries since.
// Copying that state would stop the loop, and so the heartbeats, for as long as it has nodes.
type replay struct {
	base    func() []byte // nil before the first snapshot
	entries []entry
}

type entry struct {
	index uint64
	data  []byte // shared with the log, which never changes it
}

// snapshot returns a function that any goroutine may call, and begins the next replay from its result.
func (r *replay) snapshot() func() []byte {
	past := *r
	*r = replay{base: sync.OnceValue(past.encode)}
	return r.base
}

func (r replay) encode() []byte {
	s := state.New()
	if r.base != nil {
		s = mustRead(state.Restore(r.base()))
	}
	for _, e := range r.entries {
		s.Apply(e.index, mustRead(state.DecodeCommand(e.data)))
	}
	return s.Snapshot()
}

// mustRead is for stored data. That is checksummed and its format checked, so an error is a
// bug. Skipping an entry could lose a saved change.
func mustRead[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
