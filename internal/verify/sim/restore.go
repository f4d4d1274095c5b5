package sim

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/consensus"
)

func (s *storm) backUpOrRestore(n *node) {
	switch {
	case !s.log.state.Created():
	case s.backup == nil:
		s.note("a backup is taken at revision %d", s.log.state.Revision)
		s.backup = s.log.state.Snapshot()
		s.soon(s.duration(), func() { s.backUpOrRestore(n) })
	default:
		s.restore(s.backup, pick(s.world, 0, s.log.state.Cap, s.watts(1, s.log.state.Cap)))
	}
}

// restore restarts the roots from a backup, on empty disks.
// Every change since the backup is lost. The operator names a cap, or 0 for none.
func (s *storm) restore(backup []byte, limit power.Watts) {
	s.note("the backup is restored with a cap of %d W", limit)
	s.genesis.Backup, s.genesis.Cap = backup, limit
	s.genesis.Epoch++
	if s.genesis.Check() != nil { // the backup's feed is lower
		s.genesis.Cap = 0
	}
	s.wipeRoots()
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
