package billing

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

// slowClock takes each visit to last 1.5 ms.
type slowClock struct{ now clock.Time }

func (c *slowClock) Now() clock.Time {
	c.now = c.now.Add(1500 * time.Microsecond)
	return c.now
}

func TestSlowVisitsShortenATurnAndLoseNothing(t *testing.T) {
	w := newWorld(t)
	w.collector.Stopwatch = new(slowClock)
	var jobs []Key
	for node := range uint32(5) {
		jobs = append(jobs, w.start(fmt.Sprint(node), node+1, node+1))
	}
	w.pass(100)
	if visited, rest := len(w.collector.visited), w.collector.NextTurn().Sub(w.now()); visited != 2 || rest != 9*time.Millisecond {
		t.Errorf("a turn has visited %d runs, and the next is due in %v", visited, rest)
	}
	w.pass(3900)
	for _, job := range jobs {
		w.end(job, 0, Noticed)
	}
	w.pass(3000)
	for i, job := range jobs {
		w.wantBill(job, int64(i+1)*6000, 4000, 0)
	}
}
