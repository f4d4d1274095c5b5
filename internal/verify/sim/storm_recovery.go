package sim

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/consensus"
	"wattlease/internal/root/state"
)

func (s *storm) backUpOrRestore(n *node) {
	switch {
	case !s.log.state.Created():
	case len(s.backups) == 0 || s.chance(0.2):
		s.note("a backup is taken at revision %d", s.log.state.Revision)
		s.backups = append(s.backups, s.log.state.Snapshot())
		s.soon(s.duration(), func() { s.backUpOrRestore(n) })
	default:
		s.restore(pick(s.world, s.backups...), pick(s.world, 0, s.log.state.Cap, s.watts(1, s.log.state.Cap)))
		s.confirmSoon()
	}
}

// confirmations are what a recovery waits for.
var confirmations = []state.Kind{state.ConfirmTokens, state.ConfirmCircuits, state.ConfirmLimits}

// confirmSoon has operators confirm most recoveries while the storm lasts, so that those go on to lease watts in it.
func (s *storm) confirmSoon() {
	for _, kind := range confirmations {
		if s.chance(0.9) {
			s.soon(s.duration(), func() { s.request(state.Request{Kind: kind}) })
		}
	}
}

// restore restarts the roots from a backup, on empty disks.
// Every change since the backup is lost. The operator names a cap, or 0 for none.
func (s *storm) restore(backup []byte, limit power.Watts) {
	s.note("the backup is restored with a cap of %d W", limit)
	s.genesis.Backup, s.genesis.Cap = backup, limit
	s.nextEpoch()
	if s.genesis.Check() != nil { // the backup's feed is lower
		s.genesis.Cap = 0
	}
	s.wipeRoots()
}

// nextEpoch dates a recovery. Under a site it takes the time, as real roots do, since a hall's joining is ranked by that too.
func (w *world) nextEpoch() {
	if w.genesis.Epoch++; slices.ContainsFunc(w.everyone, func(p *process) bool { return p.w != w }) {
		w.genesis.Epoch = max(w.genesis.Epoch, uint64(w.wallTime().Unix()))
	}
}

// wipeRoots restarts every root on an empty disk. Clients give up what they have asked.
func (s *storm) wipeRoots() {
	s.rearranged, s.recovered = true, true
	s.log.reset()
	for _, r := range s.roots {
		s.takeDown(r.self(), s.span(0, 100*time.Millisecond))
		r.disk, r.oldDisk, r.diskLost = consensus.Stored{}, consensus.Stored{}, false
	}
	for _, q := range s.requests {
		q.dropped = true
	}
}

// loseMostDisks later leaves the roots with one disk, which has missed all that happens from now on.
func (s *storm) loseMostDisks(*node) {
	survivor := pick(s.world, s.roots...)
	if !survivor.repaired() || !survivor.root.State().Created() || survivor.replica.Status().Member(survivor.id).Role != consensus.Voter {
		return
	}
	disk, mark, epoch := survivor.disk, survivor.mark, s.genesis.Epoch
	s.soon(s.duration(), func() {
		if s.genesis.Epoch == epoch && !s.log.awaitsLoss {
			s.acceptLoss(survivor, pick(s.world, 0, s.log.state.Cap, s.watts(1, s.log.state.Cap)))
			survivor.disk, survivor.mark, survivor.diskLost = disk, mark, false
			s.confirmSoon()
		}
	})
}

// acceptLoss restarts the roots on empty disks, with the operator's word and a cap, or 0 for none.
func (s *storm) acceptLoss(survivor *rootProcess, limit power.Watts) {
	s.note("only %s keeps a disk, and the loss is accepted with a cap of %d W", survivor, limit)
	s.wipeRoots()
	s.log.awaitsLoss, s.log.capAfterLoss, s.log.lostEpoch = true, limit, s.genesis.Epoch
	for _, r := range s.roots {
		r.diskLost = true
	}
	s.emptyForeignDisks()
}

// emptyForeignDisks does as the roots tell an operator to, if one of them was killed just as
// the others went on, or is given a disk from before. It looks again every second.
func (s *storm) emptyForeignDisks() {
	s.after(time.Second, func() {
		newest := slices.MaxFunc(s.roots, func(a, b *rootProcess) int { return cmp.Compare(a.disk.Term, b.disk.Term) })
		if leader := s.leader(); leader.up && leader.replica.Status().Leading {
			newest = leader
		}
		for _, r := range s.roots {
			if !slices.Contains([]uint64{0, newest.disk.Lineage}, r.disk.Lineage) && newest.disk.Lineage != 0 {
				restart := r.down()
				r.disk, r.diskLost = consensus.Stored{}, true
				restart()
			}
		}
		s.emptyForeignDisks()
	})
}

func (w *world) acceptance() consensus.Acceptance {
	return consensus.Acceptance{Given: w.log.awaitsLoss, Terms: uint64(w.log.capAfterLoss)}
}

func (w *world) lossEntry(namedCap uint64) []byte {
	w.nextEpoch()
	return state.Command{Format: w.knownFormat(), Genesis: &state.Genesis{Epoch: w.genesis.Epoch, Recover: true, Cap: power.Watts(namedCap)}}.Encode()
}

// goOnFrom has the committed log begin again at an accepted loss, from the state of the first
// root that applies it.
func (w *world) goOnFrom(r *rootProcess, index uint64) {
	w.log.state, w.log.first, w.log.entries, w.log.awaitsLoss = r.given.state(), index, nil, false
}
