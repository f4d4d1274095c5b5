package sim

import (
	"time"

	"wattlease/internal/root/consensus"
)

func (s *storm) backUpOrRestore(n *node) {
	switch {
	case !s.log.state.Created():
	case s.backup == nil:
		s.note("a backup is taken at revision %d", s.log.state.Revision)
		s.backup = s.log.state.Snapshot()()
		s.soon(s.duration(), func() { s.backUpOrRestore(n) })
	default:
		s.restore(s.backup)
	}
}

// restore restarts the roots from a backup, on empty disks.
// Every change since the backup is lost.
func (s *storm) restore(backup []byte) {
	s.note("the backup is restored")
	s.genesis.Backup = backup
	s.genesis.Epoch++
	s.log.reset()
	for _, r := range s.roots {
		s.takeDown(r.self(), s.span(0, 100*time.Millisecond))
		r.disk, r.oldDisk, r.diskLost = consensus.Stored{}, consensus.Stored{}, false
	}
	for _, q := range s.requests {
		q.dropped = true
	}
}
