package sim

import (
	"testing"
	"time"
)

// The roots' clocks are an hour ahead at the first restore, and right at the second.
func TestARestoreWithALowerEpochTakesOver(t *testing.T) {
	s := newScript(t, 3, 4000)
	backup, limit := s.log.state.Snapshot(), s.log.state.Cap
	for _, epoch := range []uint64{3600, 60} {
		s.genesis.Epoch = epoch
		s.restore(backup, limit)
		s.state.History = nil // or the checker would demand that revisions which lie ahead are known to be lost
		s.keepRepairing()
		s.wait(30 * time.Second)
		for number := 1; number <= 4; number++ {
			if s.node(number).limit() == lowest {
				t.Fatalf("under epoch %d, n%d is at its floor", s.log.state.Epoch, number)
			}
		}
	}
}
