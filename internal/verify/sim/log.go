package sim

import (
	"bytes"
	"cmp"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

// committedLog is every entry that any replica has applied, and the state that
// they add up to. No crash can take anything from it.
type committedLog struct {
	entries []entry
	state   *state.State
	leader  int    // index of the root that took office last
	ledFrom uint64 // the index that it was given then

	// After most disks are lost, nothing is known of the log until the entry that accepts that.
	awaitsLoss   bool
	capAfterLoss power.Watts
	lostEpoch    uint64 // the surviving log may hold earlier such entries
	first        uint64 // the index of that entry
}

type entry struct {
	index uint64
	data  []byte
}

func (l *committedLog) reset() { *l = committedLog{state: state.New()} }

// watchedMachine shows the world what a replica tells its root.
type watchedMachine struct {
	consensus.Machine
	r *rootProcess
}

func (m watchedMachine) Apply(index uint64, data []byte) {
	m.r.w.commit(m.r, index, data)
	m.r.given.entries = append(m.r.given.entries, entry{index, data})
	m.Machine.Apply(index, data)
}

func (m watchedMachine) Restore(data []byte) error {
	m.r.given = given{snapshot: data}
	return m.Machine.Restore(data)
}

// given is all that a root has been told to apply. Its own state may still be some entries behind.
type given struct {
	snapshot []byte
	entries  []entry
}

func (g given) state() *state.State {
	s := state.New()
	if g.snapshot != nil {
		var err error
		if s, err = state.Restore(g.snapshot); err != nil {
			panic(err) // the snapshot is the simulator's own
		}
	}
	for _, e := range g.entries {
		command, _ := state.DecodeCommand(e.data) // the root stops at one that cannot be read
		s.Apply(e.index, command)
	}
	return s
}

func (m watchedMachine) Lead(index uint64) {
	w := m.r.w
	w.note("%s leads from index %d", m.r, index)
	if w.log.awaitsLoss {
		w.fail("cap_change", "%s leads although most disks are lost, and has not started a new epoch", m.r)
	}
	if index > w.log.ledFrom {
		w.log.leader, w.log.ledFrom = m.r.id-1, index
	}
	m.Machine.Lead(index)
}

func (m watchedMachine) Follow() {
	m.r.w.note("%s stops leading", m.r)
	m.Machine.Follow()
}

// mostRecounted is the most nodes whose totals are recounted after every entry. Seeds have fewer, and scored days far more.
const mostRecounted = 200

// commit takes an entry from the first replica that applies it, and demands the
// same of the others.
func (w *world) commit(r *rootProcess, index uint64, data []byte) {
	l := &w.log
	if index < l.first {
		return
	}
	i, found := slices.BinarySearchFunc(l.entries, index, func(e entry, index uint64) int { return cmp.Compare(e.index, index) })
	if i < len(l.entries) {
		if !found || !bytes.Equal(l.entries[i].data, data) {
			w.fail("cap_change", "%s applied another entry at index %d than the one that was committed", r, index)
		}
		return
	}
	command, err := state.DecodeCommand(data)
	if err != nil {
		w.fail("cap_change", "entry %d: %v", index, err)
	}
	if g := command.Genesis; g != nil && g.Recover && g.Epoch > l.lostEpoch {
		w.goOnFrom(r, index)
	} else if l.awaitsLoss {
		return
	}
	l.entries = append(l.entries, entry{index, data})
	result := l.state.Apply(index, command)
	if w.trace != nil {
		w.note("%s commits %s", r, describeEntry(l.state, command, result))
	}
	if l.state.NodeCount() <= mostRecounted {
		if err := l.state.Recount(); err != nil {
			w.fail("cap", "after entry %d, %v", index, err)
		}
	}
	for _, o := range w.observers {
		o.committed(command, result)
	}
}
