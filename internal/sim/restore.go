package sim

import (
	"time"

	"wattlease/internal/consensus"
)

func (s *storm) backUpOrRestore(n *node) {
	switch {
	case !s.log.state.Created():
	case s.backup == nil:
		s.note("a backup is taken at revision %d", s.log.state.Revision)
		s.backup = s.log.state.Snapshot()()
		s.soon(s.duration(), func() { s.backUpOrRestore(n) })
	default:
		for _, r := range s.roots {
			s.takeDown(r.self(), s.span(0, 100*time.Millisecond))
		}
		s.restore(s.backup)
	}
}

// restore empties the disks of the roots, which must be down, and has them start
// from a backup. Every change since the backup is lost.
func (w *world) restore(backup []byte) {
	w.note("the backup is restored")
	w.genesis.Backup = backup
	w.genesis.Epoch++
	w.log.reset()
	for _, r := range w.roots {
		r.disk, r.oldDisk, r.diskLost = consensus.Stored{}, consensus.Stored{}, false
	}
	for _, q := range w.requests {
		q.dropped = true
	}
}
