package consensus_test

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

func TestDiskKeepsItsID(t *testing.T) {
	h := newCluster(t, 1, 5).hosts[0]
	h.config.ID = 2
	if _, err := consensus.New(h.config, h.stored, nil, nil); err == nil || !strings.Contains(err.Error(), "belongs to root 1, not to root 2") {
		t.Errorf("got %v", err)
	}
}

// Three replicas of five are told that they are all. Two of them would be a majority of those.
func TestDiskKeepsItsNumberOfReplicas(t *testing.T) {
	for seed := range uint64(10) {
		w := newCluster(t, seed, 5)
		for _, h := range w.hosts[:3] {
			h.config.Replicas = 3
			h.restart()
		}
		w.settle()
		w.route = only(func(m consensus.Message) bool { return among(m, w.hosts[:2]...) })
		w.expectNoCommit(3 * time.Second)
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
