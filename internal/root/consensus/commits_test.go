package consensus_test

import (
	"fmt"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// rollBack has A and B commit changes that C lacks. A then dies, and B starts from an image
// of its whole machine from before. It returns the last of those commits, as a client saw it.
func (w *world) rollBack(meanwhile func(consensus.Message) bool) (a, b, c *host, seen consensus.Commit) {
	a, others := w.roles()
	b, c = others[0], others[1]
	image, mark := b.stored, b.mark
	w.route = only(func(m consensus.Message) bool { return among(m, a, b) || meanwhile(m) })
	w.progress(time.Second)
	w.progress(time.Second)
	w.run(300 * ms)
	seen = a.run.Committed()
	a.crash()
	b.crash()
	w.run(ms)
	b.stored, b.mark = image, mark
	b.start()
	w.route = healthy
	return a, b, c, seen
}

func never(consensus.Message) bool { return false }

func TestAPeerThatHeardOfACommitExposesAnOldImage(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 3)
		a, _, c, _ := w.rollBack(func(m consensus.Message) bool { return is(m, "hello") })
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(c, fmt.Sprintf("waiting for roots [%d], since entry", a.config.ID))
		a.start()
		w.settle()
	}
}

func TestAClientThatHeardOfACommitExposesAnOldImage(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 3)
		a, b, c, seen := w.rollBack(never)
		[]*host{b, c}[seed%2].run.Remind(seen)
		w.expectNoCommit(3 * time.Second)
		a.start()
		w.settle()
	}
}

// One that knows is enough to stop each of them, even if it cannot tell the other.
func TestAReplicaThatKnowsOfACommitNeitherVotesNorCampaignsWithoutIt(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 3)
		a, others := w.roles()
		b, c := others[0], others[1]
		a.crash()
		w.run(50 * ms)
		missed := b.run.Committed()
		missed.Index += 100
		others[seed%2].run.Remind(missed)
		w.route = only(func(m consensus.Message) bool { return !is(m, "hello") })
		terms := b.stored.Term + c.stored.Term
		if w.expectNoCommit(3 * time.Second); b.stored.Term+c.stored.Term != terms {
			w.failf("an election was held")
		}
	}
}

func TestALeaderResignsWhenRemindedOfACommitThatItLacks(t *testing.T) {
	w := newCluster(t, 1, 3)
	leader, _ := w.roles()
	missed := leader.run.Committed()
	missed.Term++
	leader.run.Remind(missed)
	w.expectNoCommit(3 * time.Second)
}

func TestACommitOfAnotherClusterStopsNothing(t *testing.T) {
	w := newCluster(t, 1, 3)
	for _, h := range w.hosts {
		h.run.Remind(consensus.Commit{Lineage: h.stored.Lineage + 1, Term: 100, Index: 1})
	}
	w.expectOneLeadership(time.Second)
}

func TestACommitThatIsOnNoDiskIsALossToAccept(t *testing.T) {
	for seed := range uint64(12) {
		w := newCluster(t, seed, 3)
		a, b, c, seen := w.rollBack(never)
		c.run.Remind(seen)
		a.restartWith(consensus.Stored{})
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(b, "rolled back: restore a backup, or restart one root with --accept-loss")
		w.forgetWhatIsLost()
		w.mustAcceptLoss = true
		w.hosts[seed%3].acceptLoss()
		w.settle()
	}
}
