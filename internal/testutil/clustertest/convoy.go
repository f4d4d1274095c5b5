package clustertest

import (
	"sync"
	"time"

	"wattlease/internal/base/clock"
)

// longestLead is well over the 20 ms between a root's steps, and well under an election timeout.
const longestLead = 80 * time.Millisecond

// convoy is the clock of roots that must run on real time, because other processes call them. A crowded machine can leave one of
// them without a core for longer than an election timeout. So this clock waits for the root that read it least recently.
type convoy struct {
	mu       sync.Mutex
	lost     time.Duration      // by waiting
	readings map[int]clock.Time // the last of each root that runs
}

// join returns the clock of a root that starts.
func (c *convoy) join(id int) clock.Clock { return convoyMember{c, id} }

// leave is called once a root has stopped.
func (c *convoy) leave(id int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.readings, id)
}

type convoyMember struct {
	*convoy
	id int
}

func (m convoyMember) Now() clock.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	steady := clock.Steady{}.Now()
	now := steady.Add(-m.lost)
	for _, reading := range m.readings {
		now = min(now, reading.Add(longestLead))
	}
	m.lost, m.readings[m.id] = steady.Sub(now), now
	return now
}
