package consensus_test

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

func TestDiskKeepsItsSeat(t *testing.T) {
	h := newCluster(t, 1, 5).hosts[0]
	for want, seat := range map[string][2]int{
		"a cluster of 5 roots, but the cluster file lists 3": {1, 3},
		"belongs to root 1, not to root 2":                   {2, 5},
	} {
		config := h.config
		config.ID, config.Replicas = seat[0], seat[1]
		if _, err := consensus.New(config, h.stored, nil, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// Replica 1 of five is told that there are three, and its disk cannot say otherwise. With
// replica 2 it would make a majority of three, while the rest make one of five.
func TestReplicaThatCountsOtherwiseIsIgnored(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 5)
		odd := w.hosts[0]
		odd.crash()
		odd.stored.Seat, odd.config.Replicas = consensus.Seat{}, 3
		if seed%2 == 0 {
			odd.stored = consensus.Stored{}
		}
		odd.start()
		w.run(3 * time.Second)
		w.route = only(func(m consensus.Message) bool { return among(m, w.hosts[:2]...) || among(m, w.hosts[2:]...) })
		w.run(5 * time.Second) // the judge fails two leaders that both commit
		w.route = healthy
		w.progress(3 * time.Second)
		w.run(200 * ms)
		w.expectWaiting(odd, "lists 3 roots, and those of roots [2 3] list another number")

		odd.config.Replicas = 5 // the wrong number was not saved
		odd.restart()
		w.settle()
	}
}
