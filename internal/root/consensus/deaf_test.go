package consensus_test

import (
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

func (w *world) deafen(h *host) {
	w.route = only(func(m consensus.Message) bool { return m.To != h.config.ID })
}

func TestAReplicaThatCanOnlySendDoesNotCountAsWorking(t *testing.T) {
	eachSize(t, func(w *world) {
		leader, others := w.roles()
		deaf := others[0]
		expect := func(want consensus.Phase) {
			w.run(1500 * ms)
			for _, h := range []*host{leader, others[1]} {
				if got := h.run.Status().Member(deaf.config.ID).Phase; got != want {
					w.failf("replica %d takes it for %v, not %v", h.config.ID, got, want)
				}
			}
		}
		w.deafen(deaf)
		expect(consensus.Missing)
		if _, _, err := leader.run.WithAdded("another"); err == nil {
			w.failf("a replica can be added")
		}
		w.route = healthy
		expect(consensus.Trusted)
	})
}

func TestAnOperatorCanGiveUpAReplicaThatCanOnlySend(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.powerCut()
	w.deafen(w.hosts[2])
	w.hosts[0].config.Without = []int{3}
	w.startAll()
	w.progress(3 * time.Second)
}

func TestTheOnlyLinkBetweenTwoFollowersKnowsIt(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, c *host) {
		if w.run(time.Second); leader.run.Status().IsOnlyLink() {
			w.failf("it says so of a sound network")
		}
		w.route = only(func(m consensus.Message) bool { return !among(m, b, c) })
		if w.run(1500 * ms); !leader.run.Status().IsOnlyLink() {
			w.failf("it could be stopped")
		}
	})
}
