package consensus_test

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// B votes for C, restarts empty, and rejoins the old leader A. D's vote for C is
// still to come. If B helps A and E to commit, C wins on B's forgotten vote and
// overwrites the change.
func TestForgottenVote(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 5)
		a, others := w.roles()
		b, c, d, e := others[0], others[1], others[2], others[3]

		// A stands still, so that it never learns of the campaign or gives up. D backs
		// the campaign, but is not yet asked for its vote.
		var voted bool
		var late []consensus.Message
		a.pausedUntil = w.now.Add(time.Second)
		w.route = only(func(m consensus.Message) bool {
			voted = voted || is(m, "MsgVoteResp") && m.From == b.config.ID
			if is(m, "MsgVote") && m.To == d.config.ID {
				late = append(late, m)
				return false
			}
			return among(m, b, c) && !is(m, "MsgPreVote") || among(m, c, d) && !is(m, "MsgPreVote") || among(m, b, c, d) && m.From == c.config.ID
		})
		w.await("vote", time.Second, func() bool { return voted })
		w.run(ms)
		c.pausedUntil = w.now.Add(2 * time.Second)

		w.route = only(func(m consensus.Message) bool { return among(m, a, b, e) })
		b.restartWith(consensus.Stored{})
		w.expectNoCommit(c.pausedUntil.Sub(w.now) - 100*ms)

		w.route = only(func(m consensus.Message) bool { return among(m, c, d) })
		w.run(50 * ms)
		w.Send(late[len(late)-1])
		w.run(20 * ms)
		w.route = healthy
		w.settle()
	}
}

// The leader and B hold a change that C lacks. B returns empty, and is admitted
// just before the leader dies, with nothing in its log.
func TestEmptyReplicaElectsNoShortLog(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.route = only(func(m consensus.Message) bool { return among(m, a, b) })
	w.progress(time.Second)

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	b.restartWith(consensus.Stored{})
	w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
	a.crash()
	w.route = healthy
	w.expectNoCommit(3 * time.Second)
	if c.run.spell != 0 {
		w.failf("a replica leads without the last change")
	}
	a.start()
	w.settle()
}

// C has replaced A with B's help, but A has not heard. B returns empty and must
// not follow A.
func TestEmptyReplicaFollowsNoDeposedLeader(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	a.pausedUntil = w.now.Add(time.Second)
	w.route = only(func(m consensus.Message) bool { return among(m, others...) })
	w.run(time.Second - ms)
	_, others = w.roles()
	b := others[1-slices.Index(others, a)]

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	b.restartWith(consensus.Stored{})
	w.await("admission", 200*ms, func() bool { return b.phase() == consensus.CatchingUp })
	w.route = only(func(m consensus.Message) bool { return among(m, a, b) })
	w.expectNoCommit(time.Second)
	w.route = healthy
	w.settle()
}

// X acknowledges a change and returns empty. D reports to X, and only then gets
// the change, which the leader commits before it loses its own disk. D's report
// is older than the leader's new run, so X must not go by it.
func TestReportsMustNameTheSameRuns(t *testing.T) {
	w := newCluster(t, 1, 5)
	leader, others := w.roles()
	x, d := others[0], others[1]
	w.route = only(func(m consensus.Message) bool { return among(m, leader, x) })
	w.run(80 * ms)
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") && among(m, others...) })
	x.restartWith(consensus.Stored{})
	w.run(5 * ms)
	w.route = only(func(m consensus.Message) bool { return among(m, leader, d) })
	newest := w.newest
	w.await("commit", 200*ms, func() bool { return w.newest > newest })

	w.route = only(func(m consensus.Message) bool { return m.From != d.config.ID })
	leader.restartWith(consensus.Stored{})
	w.expectNoCommit(2 * time.Second)
	w.route = healthy
	w.settle()
}

// Both followers take their bar from entries that only the leader holds, and
// that it then loses.
func TestBarThatNoLogReachesIsLowered(t *testing.T) {
	w := newCluster(t, 1, 3)
	leader, others := w.roles()
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	old := leader.stored
	w.run(100 * ms)
	for _, h := range others {
		h.restartWith(h.stored)
	}
	w.run(50 * ms)
	leader.restartWith(old)
	w.route = healthy
	w.settle()
}

func TestReplicaReturnsWhileAnotherIsDown(t *testing.T) {
	w := newCluster(t, 1, 5)
	_, others := w.roles()
	old := others[0].stored
	others[1].crash()
	for _, disk := range []consensus.Stored{others[0].stored, old, {}} {
		w.run(3 * time.Second)
		others[0].restartWith(disk)
		w.await("trust", 100*ms, func() bool { return others[0].phase() == consensus.Trusted })
		w.settle()
	}
}

func TestPowerCutWaitsForEveryReplica(t *testing.T) {
	eachSize(t, func(w *world) {
		for _, h := range w.hosts {
			h.crash()
		}
		w.hosts[0].stored = consensus.Stored{}
		for _, h := range slices.Delete(slices.Clone(w.hosts), 1, 2) {
			h.start()
		}
		w.expectNoCommit(5 * time.Second)
		w.expectWaiting(w.hosts[2], "waiting for roots [2]")
		if phase := w.hosts[0].run.Status().Replicas[1].Phase; phase != consensus.Missing {
			w.failf("the replica that is down is %v", phase)
		}
		w.hosts[1].start()
		w.progress(time.Second)
		w.settle()
	})
}

func TestGoingOnWithoutAReplica(t *testing.T) {
	eachSize(t, func(w *world) {
		for _, h := range w.hosts {
			h.crash()
		}
		w.hosts[2].config.Without = []int{1}
		for _, h := range w.hosts[1:] {
			h.start()
		}
		w.progress(2 * time.Second)
		w.hosts[0].start()
		w.settle()
	})
}

func TestLosingMostDisksNeedsAnOperatorsWord(t *testing.T) {
	eachSize(t, func(w *world) {
		_, others := w.roles()
		for _, h := range others[:len(w.hosts)/2+1] {
			h.restartWith(consensus.Stored{}) // with Create left on
		}
		w.expectNoCommit(5 * time.Second)
		w.expectWaiting(others[0], "--accept-loss")
		others[0].config.AcceptLoss = true
		others[0].restartWith(consensus.Stored{})
		w.progress(2 * time.Second)
		w.settle()
	})
}

func TestCreationNeedsEveryReplicaToAgree(t *testing.T) {
	for _, create := range []uint64{0, 2} {
		w := newWorld(t, 1, 3)
		w.hosts[1].config.Create = create
		w.startAll()
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(w.hosts[0], "--create")
	}
}

func TestARootThatMissedTheCreationDoesNotCountAsALostDisk(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.startAll()
	w.await("two replicas are admitted", time.Second, func() bool {
		return w.hosts[1].phase() != consensus.Recovering && w.hosts[2].phase() != consensus.Recovering
	})
	w.hosts[0].crash()
	w.expectNoCommit(2 * time.Second)
	w.hosts[1].restartWith(consensus.Stored{})
	w.hosts[0].restartWith(consensus.Stored{})
	w.progress(2 * time.Second)
}

func TestDiskOfAnotherClusterIsIgnored(t *testing.T) {
	other := newCluster(t, 99, 3)
	eachSize(t, func(w *world) {
		w.hosts[0].restartWith(consensus.Stored{Lineage: other.hosts[0].stored.Lineage, Term: 50})
		w.run(2 * time.Second)
		w.progress(100 * ms)
		w.expectWaiting(w.hosts[0], "another cluster")
		if status := w.hosts[1].run.Status(); status.Replicas[0].Phase != consensus.Foreign || status.Term >= 50 {
			w.failf("the foreign disk was heeded: %+v", status)
		}
	})
}
