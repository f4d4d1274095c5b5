package clustertest

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"wattlease/internal/base/clock"
)

// longStall is the most that an agent may be late for its readings, and leave no gap in a job's record.
const longStall = 250 * time.Millisecond

// stallClock is a rack's clock. The agents read it for every sample, so it shows when the host did not let them run.
type stallClock struct {
	last    clock.Time
	stalled atomic.Int64 // nanoseconds in long stalls
}

func (c *stallClock) Now() clock.Time {
	now := clock.Uptime{}.Now()
	if stall := now.Sub(c.last); c.last != 0 && stall > longStall {
		c.stalled.Add(int64(stall))
	}
	c.last = now
	return now
}

// Stalled returns for how long the agents of n001 to n064 have truly missed their readings since StartNodes returned.
// That is 0 unless the host is overloaded, and a record of a job on those nodes may have no longer a gap.
func (c *Cluster) Stalled() time.Duration { return time.Duration(c.racks[0].clock.stalled.Load()) }

// deviceDir returns a directory in memory if it can. Devices are mapped files, so on a busy disk a store to one stalls its agent.
func deviceDir(tb testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "wattlease-test-") //nolint:usetesting // TempDir cannot choose the file system
	if err != nil {
		return tb.TempDir()
	}
	tb.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}
