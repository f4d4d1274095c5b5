package sim

import (
	"testing"
	"time"
)

// Each leader stalls for long enough to be replaced, so none lasts for the quiet that a recovery needs.
func TestARecoveryEndsThoughNoLeaderLasts(t *testing.T) {
	s := newScript(t, 3, 4000)
	s.restore(s.log.state.Snapshot(), s.log.state.Cap)
	s.until("the recovery has begun", func() bool { return s.log.state.Recovering })
	for began := s.now; s.log.state.Recovering; s.wait(3 * time.Second) {
		if s.now.Sub(began) > findingLimit {
			t.Fatal("the recovery has not ended")
		}
		s.lasting(1500*time.Millisecond, s.leader().pause())
	}
}
