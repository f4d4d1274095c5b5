package consensus_test

import "encoding/binary"

// judge holds what all the runs of a world have applied.
type judge struct {
	states    map[uint64]uint64 // by index, a hash of all that was applied up to it
	spells    map[uint64]uint64 // by spell, how many of its proposals have been applied
	newest    uint64            // index
	proposed  uint64            // proposals are numbered from 1
	committed uint64            // the highest number applied
	confirmed int               // barriers
	restored  int               // snapshots
}

func newJudge() judge { return judge{states: map[uint64]uint64{}, spells: map[uint64]uint64{}} }

// machine is a run's consensus.Machine, which checks all that the interface promises.
type machine struct {
	index, state uint64
	spell, count uint64 // while it leads: Lead's index, and its proposals so far
}

var order = binary.BigEndian

func (r *run) request() {
	if w := r.host.world; r.spell != 0 {
		w.proposed++
		r.count++
		r.Propose(order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, w.proposed), r.spell), r.count))
		r.Barrier(w.newest)
	}
}

func (r *run) Apply(index uint64, data []byte) {
	w := r.host.world
	if index <= r.index {
		w.failf("replica %d applied %d after %d", r.host.config.ID, index, r.index)
	}
	r.index, r.state = index, mix(r.state+index, data)
	if known, ok := w.states[index]; ok || index <= w.newest {
		if known != r.state {
			w.failf("replica %d applied another change at %d than others did", r.host.config.ID, index)
		}
		return
	}
	if w.states[w.newest] != 0 && mix(w.states[w.newest]+index, data) != r.state {
		w.failf("replica %d applied %d without the change at %d", r.host.config.ID, index, w.newest)
	}
	w.states[index], w.newest, w.committed = r.state, index, max(w.committed, order.Uint64(data))
	spell, count := order.Uint64(data[8:]), order.Uint64(data[16:])
	if w.spells[spell]++; w.spells[spell] != count {
		w.failf("proposal %d of a spell was applied as its number %d", count, w.spells[spell])
	}
}

func (r *run) Snapshot() func() []byte {
	index, state := r.index, r.state
	return func() []byte { return order.AppendUint64(order.AppendUint64(nil, index), state) }
}

func (r *run) Restore(data []byte) error {
	w, index, state := r.host.world, order.Uint64(data), order.Uint64(data[8:])
	if index < r.index || w.states[index] != state {
		w.failf("replica %d at %d was given a wrong snapshot of %d", r.host.config.ID, r.index, index)
	}
	r.index, r.state = index, state
	w.restored++
	return nil
}

func (r *run) Lead(index uint64) {
	w := r.host.world
	if _, twice := w.spells[index]; twice || r.spell != 0 || r.host.phase().String() != "trusted" {
		w.failf("replica %d may not lead at %d", r.host.config.ID, index)
	}
	w.spells[index], r.spell, r.count = 0, index, 0
}

func (r *run) Follow() {
	if r.spell == 0 {
		r.host.world.failf("Follow without Lead")
	}
	r.spell = 0
}

// Confirmed is given the newest index that anyone had applied when the barrier began.
func (r *run) Confirmed(newest uint64) {
	if r.spell == 0 || r.index < newest {
		r.host.world.failf("replica %d confirmed a read at %d after %d was committed", r.host.config.ID, r.index, newest)
	}
	r.host.world.confirmed++
}
