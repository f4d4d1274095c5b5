package consensus_test

import (
	"testing"
	"time"
)

// Every disk is slow, by an amount that changes, and they recover one after another.
func TestSlowDisksEverywhereCauseNoElection(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		w := newCluster(t, seed, 3+int(seed%4))
		w.run(3 * time.Second)
		slowest := []time.Duration{1200 * ms, 6 * time.Second, 20 * time.Second}[seed%3]
		leaderships := len(w.leaderships)
		for second := range 70 {
			for _, h := range w.hosts {
				if h.syncTakes = slowest/2 + time.Duration(w.rand.Int64N(int64(slowest/2))); second >= 45 {
					h.syncTakes = ms
				}
			}
			confirmed := w.confirmed
			if w.run(time.Second); w.confirmed < confirmed+20 || second < 45 && len(w.leaderships) != leaderships {
				w.failf("%d barriers were confirmed in a second, and the leader changed %d times", w.confirmed-confirmed, len(w.leaderships)-leaderships)
			}
		}
		w.settle()
	}
}

func TestTheLeaderShowsAFollowersDiskAsLow(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, c *host) {
		for _, low := range []bool{true, false} {
			b.run.NoteDiskLow(low)
			w.run(time.Second)
			if status := leader.run.Status(); status.Member(b.config.ID).DiskLow != low || status.Member(c.config.ID).DiskLow {
				w.failf("with %v, it shows %+v", low, status.Replicas)
			}
		}
	})
}

func TestADiskThatIsLowKeepsAShorterLog(t *testing.T) {
	const snapshot, entry = 40_000, 1000
	eachOfThree(t, func(w *world, _, low, roomy *host) {
		w.snapshotPadding, w.entryPadding = snapshot, entry
		low.run.NoteDiskLow(true)
		w.run(time.Second)
		longestLow, longestRoomy := 0, 0
		w.runUntil(3*time.Second, func() bool {
			longestLow, longestRoomy = max(longestLow, len(low.stored.Entries)), max(longestRoomy, len(roomy.stored.Entries))
			return false
		})
		if longestLow*entry > snapshot/2 || longestRoomy*entry < snapshot*3/4 {
			w.failf("the low disk held up to %d entries, and the other %d", longestLow, longestRoomy)
		}
	})
}
