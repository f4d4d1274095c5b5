package consensus_test

import (
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

func TestALossIsNotAcceptedWithoutAReplicaThatWasBeingAdded(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.invite().crash()
	w.run(time.Second)
	w.powerCut()
	w.hosts[0].restartWith(consensus.Stored{})
	w.hosts[1].restartWith(consensus.Stored{})
	w.forgetWhatIsLost()
	left := w.hosts[2]
	left.acceptLoss()
	w.expectNoCommit(3 * time.Second)
	w.expectWaiting(left, "roots [4], which were being added")
	left.config.Without = []int{4}
	left.acceptLoss()
	w.progress(3 * time.Second)
}

func TestAFollowerThatIsCutOffFromItsLeaderBlamesNoDisk(t *testing.T) {
	w := newCluster(t, 1, 3)
	leader, others := w.roles()
	cut := others[0]
	w.route = only(func(m consensus.Message) bool { return !among(m, leader, cut) })
	for range 100 {
		w.run(40 * ms)
		cut.run.Remind(leader.run.Committed()) // as a manager does
		if said := cut.run.Status().Waiting; strings.Contains(said, "was rolled back") {
			w.failf("it says: %s", said)
		}
	}
}

func TestNobodyIsToBeGivenUpForAReplicaThatHasItsTicket(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		b.crash()
		c.crash()
		w.run(3 * time.Second)
		b.resume()
		if w.runUntil(2*time.Second, func() bool { return strings.Contains(a.run.Status().Waiting, "--without") }) {
			w.failf("it says: %s", a.run.Status().Waiting)
		}
		w.progress(time.Second)
	})
}
