package presence

import (
	"testing"
	"time"

	"wattlease/internal/root/state"
)

// Another node is heard every 11 s, as when their links are bad.
func TestStragglersDoNotProlongARecoveryForGood(t *testing.T) {
	var c recoveryWait
	s := state.New()
	s.Recovering = true
	now := c.counted
	for second := range 40 {
		if second%11 == 0 {
			s.LastFound++
		}
		now = now.Add(time.Second)
		if c.quiet(now, s) == 0 {
			continue
		}
		if second < longSeconds {
			t.Fatalf("it ended after %d s", second)
		}
		return
	}
	t.Fatal("it has not ended")
}

// A follower hears a machine that the leader never saves, and then takes office.
func TestANewLeaderWaitsForNewsThatWasNeverSaved(t *testing.T) {
	var c recoveryWait
	s := state.New()
	s.Recovering, s.LastFound = true, 1
	now := c.counted
	pass := func(seconds int) (quiet bool) {
		for range seconds {
			now = now.Add(time.Second)
			quiet = c.quiet(now, s) != 0
		}
		return quiet
	}
	pass(QuietSeconds + 1)
	c.noteNews(false)
	c.takeOffice()
	if pass(QuietSeconds-1) || !pass(1) {
		t.Fatal("the wait did not begin anew at the news")
	}
}
