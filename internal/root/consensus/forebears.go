package consensus

import (
	"encoding/binary"
	"math"
)

// forebear is a lineage that an accepted loss has ended. The entry of that loss names it.
//
// An invitation is for one run, so a replica that is down or restarts at that moment stays behind.
// It must be shut out if its log may hold changes that the cluster has gone on without. But if its
// log is no longer than the one that the loss was accepted on, it would not have changed the choice.
// It then follows into the new lineage as a lost disk, which gives it no vote.
type forebear struct {
	Lineage uint64
	Last    Position // the end of the log that the loss was accepted on
}

func (r *Replica) forebearsInLog() (found []forebear) {
	previous, last := r.snapshot.Position, r.last()
	if previous.Index == last.Index {
		return nil
	}
	entries, err := r.log.Entries(previous.Index+1, last.Index+1, math.MaxUint64)
	must(err)
	for _, e := range entries {
		if data := e.GetData(); len(data) > 0 && data[0] == entryLoss {
			found = append(found, forebear{binary.BigEndian.Uint64(data[1:]), previous})
		}
		previous = Position{e.GetTerm(), e.GetIndex()}
	}
	return found
}

// forebearOf returns the lineage in which a foreign peer has stayed behind, if this replica knows it.
func (r *Replica) forebearOf(p *peer) forebear {
	for _, f := range r.forebears {
		if f.Lineage == p.foreignLineage {
			return f
		}
	}
	return forebear{}
}

// followSuccession takes the new lineage from a hello that names this one as a forebear. A run that
// the others have admitted stays, since the old lineage may still be working and count on it.
func (r *Replica) followSuccession(m Message) {
	f := m.hello.Forebear
	leftBehind := (r.stage == Recovering || r.isOnlyResumed()) && r.lineage != 0 && r.lineage == f.Lineage
	if !leftBehind || f.Last.before(r.last()) || f.Last.Index < r.applied.Index {
		return
	}
	if r.isOnlyResumed() {
		r.beginRun(r.run)
	}
	r.changeLineage(m.lineage)
	for _, p := range r.everyone {
		p.report = hello{} // it was about the old lineage
	}
}

// changeLineage leaves this replica with a lost disk in another lineage.
func (r *Replica) changeLineage(lineage uint64) {
	r.lineage, r.soundness, r.reminder, r.helloDue = lineage, Lost, reminder{}, true
	r.succession = succession{}
}

// reportedSoundness is that of the disk, which is worth nothing while it is still another lineage's.
func (r *Replica) reportedSoundness() Soundness {
	if r.saved.lineage != 0 && r.saved.lineage != r.lineage {
		return Lost
	}
	return r.saved.soundness
}
