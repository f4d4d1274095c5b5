package manager

import (
	"testing"
	"time"
)

func TestAManagerThatHearsNoRootCountsNoIdleNodes(t *testing.T) {
	d := newServingDesk(0)
	wantIdle := func(want uint32) {
		t.Helper()
		if idle := d.jobDraws(d.now)[0]; idle.Nodes+idle.Unread != want {
			t.Fatalf("it tells of %+v, want %d idle nodes", idle, want)
		}
	}
	d.wait(2 * time.Second)
	wantIdle(1)
	for range 1100 * time.Millisecond / tick {
		d.report()
		d.step()
	}
	wantIdle(0)
	d.wait(2 * time.Second)
	wantIdle(1)
}
