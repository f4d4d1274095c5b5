package consensus_test

import (
	"encoding/binary"
	"maps"

	"wattlease/internal/root/consensus"
)

// judge holds what all the runs of a world have applied.
type judge struct {
	states       map[uint64]uint64 // by index, a hash of all that was applied up to it
	leaderships  map[uint64]uint64 // by leadership, how many of its proposals have been applied
	leadershipAt map[uint64]uint64 // by index, the leadership that proposed it
	leaders      map[uint64]uint64 // by term, the run that leads
	newest       uint64            // index
	proposed     uint64            // proposals are numbered from 1
	committed    uint64            // the highest number applied
	confirmed    int               // barriers
	restored     int               // snapshots

	mustAcceptLoss bool // nobody may lead before a loss is applied
	losses         int
	aftermath      *aftermath // if set, it judges what is applied
}

func newJudge() judge {
	return judge{states: map[uint64]uint64{}, leaderships: map[uint64]uint64{}, leadershipAt: map[uint64]uint64{}, leaders: map[uint64]uint64{}}
}

func (w *world) checkLeader(h *host, m consensus.Message) {
	term, leads := m.LeadersTerm()
	if !leads {
		return
	}
	if h.stored.Term < term && h.run.stalledIn != term {
		w.failf("replica %d leads in term %d, which its disk does not hold though it has not stalled", m.From, term)
	}
	if other, known := w.leaders[term]; known && other != m.Run() {
		w.failf("replica %d leads in term %d, as another run did", m.From, term)
	}
	w.leaders[term] = m.Run()
}

const lossTerms = 42

// lossEntry has the form of a request, of a leadership of its own.
func lossEntry(terms uint64) []byte { return order.AppendUint64(make([]byte, 16), terms) }

// forgetWhatIsLost drops the changes that no host has applied, after most disks are lost.
func (w *world) forgetWhatIsLost() {
	w.newest, w.mustAcceptLoss = 0, true
	var kept uint64
	for _, h := range w.hosts {
		kept = max(kept, h.stored.Snapshot.Index)
		if h.run != nil {
			kept = max(kept, h.run.index)
		}
	}
	for index := range w.states {
		if index <= kept {
			w.newest = max(w.newest, index)
			continue
		}
		w.leaderships[w.leadershipAt[index]]--
		delete(w.states, index)
	}
	maps.DeleteFunc(w.leaderships, func(leadership, _ uint64) bool { return leadership > kept })
	clear(w.leaders)
}

// machine is a run's consensus.Machine, which checks all that the interface promises.
type machine struct {
	index, state      uint64
	leadership, count uint64 // while it leads: Lead's index, and its proposals so far
}

var order = binary.BigEndian

func (r *run) request() {
	if w := r.host.world; r.leadership != 0 && !w.idle {
		w.proposed++
		r.count++
		data := order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, w.proposed), r.leadership), r.count)
		r.Propose(append(data, make([]byte, w.entryPadding)...))
		r.Barrier(w.newest)
	}
}

func (r *run) Apply(index uint64, data []byte) {
	w := r.host.world
	if index <= r.index {
		w.failf("replica %d applied %d after %d", r.host.config.ID, index, r.index)
	}
	from := r.state
	if r.index, r.state = index, mix(from+index, data); w.aftermath != nil {
		w.aftermath.apply(r, from, order.Uint64(data))
		return
	}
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
	leadership, count := order.Uint64(data[8:]), order.Uint64(data[16:])
	if w.leadershipAt[index] = leadership; leadership == 0 && count == lossTerms {
		w.losses++
		return
	}
	if w.leaderships[leadership]++; w.leaderships[leadership] != count {
		w.failf("proposal %d of a leadership was applied as its number %d", count, w.leaderships[leadership])
	}
}

func (r *run) Snapshot() func() []byte {
	index, state, padding := r.index, r.state, make([]byte, r.host.world.snapshotPadding)
	return func() []byte { return append(order.AppendUint64(order.AppendUint64(nil, index), state), padding...) }
}

func (r *run) Restore(data []byte) error {
	w, index, state := r.host.world, order.Uint64(data), order.Uint64(data[8:])
	if !r.host.unjudged && (index < r.index || w.states[index] != state) {
		w.failf("replica %d at %d was given a wrong snapshot of %d", r.host.config.ID, r.index, index)
	}
	r.index, r.state = index, state
	w.restored++
	return nil
}

func (r *run) Lead(index uint64) {
	w := r.host.world
	_, twice := w.leaderships[index]
	phase := r.host.phase()
	if w.aftermath != nil { // the log may have gone back, and the lineage may be new
		twice, phase = false, r.OwnPhase()
	}
	if twice || r.leadership != 0 || phase != consensus.Trusted {
		w.failf("replica %d may not lead at %d", r.host.config.ID, index)
	}
	if w.mustAcceptLoss && w.losses == 0 {
		w.failf("replica %d leads without having applied the loss", r.host.config.ID)
	}
	w.leaderships[index], r.leadership, r.count = 0, index, 0
}

func (r *run) Follow() {
	if r.leadership == 0 {
		r.host.world.failf("Follow without Lead")
	}
	r.leadership = 0
}

// Confirmed is given the newest index that anyone had applied when the barrier began.
func (r *run) Confirmed(newest uint64) {
	if r.leadership == 0 || r.index < newest {
		r.host.world.failf("replica %d confirmed a read at %d after %d was committed", r.host.config.ID, r.index, newest)
	}
	r.host.world.confirmed++
}
