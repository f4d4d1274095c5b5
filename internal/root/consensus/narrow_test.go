package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/consensus"
)

// narrowTo returns a route on which appends to a host queue for a link of 20 Mbit/s, and adds their bytes to sent.
func (w *world) narrowTo(h *host, sent *int) func(consensus.Message) []time.Duration {
	const perByte = 400 * time.Nanosecond
	var free clock.Time
	return func(m consensus.Message) []time.Duration {
		if m.To != h.config.ID || !m.Appends() {
			return healthy(m)
		}
		*sent += m.Size()
		free = max(free, w.now).Add(time.Duration(m.Size()) * perByte)
		return []time.Duration{free.Sub(w.now)}
	}
}

func TestLaggingReplicaIsSentWhatItLacksOnce(t *testing.T) {
	const lacking = 4 << 20
	for _, snapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("snapshot=", snapshot), func(t *testing.T) {
			w := newWorld(t, 1, 3)
			for _, h := range w.hosts {
				if !snapshot {
					h.config.SnapshotAfter = 100 * lacking
				}
			}
			w.startAll()
			w.settle()
			_, others := w.roles()
			lagging := others[0]
			lagging.crash()
			if snapshot {
				w.snapshotPadding, w.entryPadding = lacking, lacking/4 // so that the log is compacted
			} else {
				w.entryPadding = lacking / 32
			}
			for until := w.proposed + 32; w.proposed < until; {
				w.progress(time.Second)
			}
			w.entryPadding, w.idle = 0, true
			w.run(time.Second)

			var sent int
			w.route = w.narrowTo(lagging, &sent)
			lagging.start()
			w.await("catching up", time.Minute, func() bool { return lagging.phase() == consensus.Trusted })
			w.run(time.Second)
			if needed := lagging.storedBytes(); sent < lacking || sent > needed*5/4 {
				w.failf("%d bytes were sent for %d", sent, needed)
			}
		})
	}
}

func (h *host) storedBytes() int {
	size := len(h.stored.Snapshot.Data)
	for _, e := range h.stored.Entries {
		size += len(e.GetData())
	}
	return size
}

func TestOneSlowDiskKeepsNoElectionFromEnding(t *testing.T) {
	for _, write := range []time.Duration{1200 * ms, 2100 * ms, 5 * time.Second} {
		t.Run(write.String(), func(t *testing.T) {
			eachSize(t, func(w *world) {
				leader, others := w.roles()
				others[0].syncTakes = write
				w.run(3 * time.Second)
				leader.crash()
				if len(others) > 2 {
					others[1].crash()
				}
				w.run(ms)
				w.progress(time.Second + 6*write) // each of the vote and two commits may wait behind another write
			})
		})
	}
}
