package consensus_test

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// campaignHalfway has C campaign and get B's vote. The leader A stands still, so that it
// never learns of that or gives up. D backs the campaign, but the request for its vote,
// which is returned, does not arrive.
func (w *world) campaignHalfway(a, b, c, d *host) (request consensus.Message) {
	var voted bool
	a.pausedUntil = w.now.Add(time.Second)
	w.route = only(func(m consensus.Message) bool {
		voted = voted || is(m, "MsgVoteResp") && m.From == b.config.ID
		if is(m, "MsgVote") && m.To == d.config.ID {
			request = m
			return false
		}
		withC := among(m, b, c) || among(m, c, d)
		return withC && (m.From == c.config.ID || !is(m, "MsgPreVote"))
	})
	w.await("vote", time.Second, func() bool { return voted })
	w.run(ms)
	return request
}

// finishCampaign lets D's vote reach C before anyone else is heard, and then heals.
func (w *world) finishCampaign(c, d *host, request consensus.Message) {
	w.route = only(func(m consensus.Message) bool { return among(m, c, d) })
	w.run(50 * ms)
	w.Send(request)
	w.run(70 * ms)
	w.route = healthy
	w.settle()
}

// B votes for C, restarts empty, and rejoins the old leader A. D's vote for C is
// still to come. If B helps A and E to commit, C wins on B's forgotten vote and
// overwrites the change.
func TestForgottenVote(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 5)
		a, others := w.roles()
		b, c, d, e := others[0], others[1], others[2], others[3]
		lateRequest := w.campaignHalfway(a, b, c, d)
		c.pausedUntil = w.now.Add(2 * time.Second)

		w.route = only(func(m consensus.Message) bool { return among(m, a, b, e) })
		b.restartWith(consensus.Stored{})
		w.expectNoCommit(c.pausedUntil.Sub(w.now) - 100*ms)

		w.finishCampaign(c, d, lateRequest)
	}
}

// The leader and B hold a change that C lacks. B returns empty, and is admitted
// just before the leader dies, with nothing in its log.
func TestEmptyReplicaElectsNoShortLog(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.commitAmong(a, b)

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	b.restartWith(consensus.Stored{})
	w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
	a.crash()
	w.route = healthy
	w.expectNoCommit(3 * time.Second)
	if c.run.leadership != 0 {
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

// The same, but C has committed nothing yet, so no reminder of a commit makes A resign.
func TestEmptyReplicaKeepsToTheTermThatItVotedIn(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	w.idle = true
	w.run(200 * ms)
	var b *host
	a.pausedUntil = w.now.Add(time.Hour)
	w.route = only(func(m consensus.Message) bool {
		_, leads := m.LeadersTerm()
		if leads && among(m, others...) && b == nil {
			b = others[slices.IndexFunc(others, func(h *host) bool { return h.config.ID == m.To })]
		}
		return among(m, others...) && !leads
	})
	w.await("election", time.Second, func() bool { return b != nil })

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	a.pausedUntil = w.now
	b.restartWith(consensus.Stored{})
	w.await("admission", 200*ms, func() bool { return b.phase() == consensus.CatchingUp })
	w.idle, w.route = false, only(func(m consensus.Message) bool { return among(m, a, b) })
	w.expectNoCommit(time.Second)
	w.route = healthy
	w.settle()
}

// B has forgotten entries that it acknowledged. Nobody knows them to be committed, but
// B cannot know that, and its own vote would help a log without them to win.
func TestReplicaDoesNotCampaignBeforeItHasCaughtUp(t *testing.T) {
	w := newCluster(t, 1, 5)
	a, others := w.roles()
	b := others[0]
	w.idle = true
	w.run(200 * ms)
	old := b.stored
	w.idle, w.route = false, only(func(m consensus.Message) bool { return among(m, a, b) })
	w.run(80 * ms)

	w.route = only(func(m consensus.Message) bool {
		if m.From == b.config.ID && is(m, "MsgPreVote") {
			w.failf("%v was sent by a replica that has not caught up", m)
		}
		return is(m, "hello")
	})
	b.restartWith(old)
	w.await("admission", 200*ms, func() bool { return b.phase() == consensus.CatchingUp })
	w.run(2 * time.Second)
	w.route = healthy
	w.settle()
}

// X acknowledges a change and returns with an old disk. D reports to X, and only then gets
// the change, which the leader commits before it loses its own disk. D's report
// is older than the leader's new run, so X must not go by it.
func TestReportsMustNameTheSameRuns(t *testing.T) {
	w := newCluster(t, 1, 5)
	w.dropMarks()
	leader, others := w.roles()
	x, d := others[0], others[1]
	old := x.stored
	w.route = only(func(m consensus.Message) bool { return among(m, leader, x) })
	w.run(80 * ms)
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") && among(m, others...) })
	x.restartWith(old)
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

// Reports that were made for an earlier run of B arrive again, after B has lost a later change.
func TestReportsMustNameThisRun(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.dropMarks()
	a, others := w.roles()
	b, c := others[0], others[1]
	reports := []consensus.Message{w.overhearHello(a, b), w.overhearHello(c, b)}
	old := b.stored
	w.commitAmong(a, b)

	a.crash()
	b.restartWith(old)
	for _, m := range reports {
		w.deliver(m)
	}
	w.route = healthy
	w.expectNoCommit(3 * time.Second)
}

// A's disk has stalled. B acknowledges a change and returns with an old disk. C reports to B,
// and only then gets the change, which A commits. So A's report alone can tell B of it.
func TestReportsCountWhatIsCommittedButNotSaved(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.idle = true
	w.run(200 * ms)
	old, newest := b.stored, w.newest
	a.stalledUntil, w.idle = w.now.Add(time.Hour), false
	w.route = only(func(m consensus.Message) bool { return among(m, a, b) })
	w.run(80 * ms)

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") && among(m, b, c) })
	b.restartWith(old)
	w.run(5 * ms)
	w.route = only(func(m consensus.Message) bool { return among(m, a, c) })
	w.await("commit", 200*ms, func() bool { return w.newest > newest })
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") && among(m, a, b) })
	w.await("admission", 200*ms, func() bool { return b.phase() != consensus.Recovering })

	c.crash()
	a.run, a.stalledUntil = nil, 0
	a.start()
	w.route = healthy
	w.expectNoCommit(3 * time.Second)
}

// Both followers take their bar from entries that only the leader holds, and
// that it then loses.
func TestBarThatNoLogReachesIsLowered(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.dropMarks()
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

// Five replicas. C is paused in mid-campaign, holding B's vote. B is replaced with an
// empty disk and told to go without C. If B helps A and E to commit, C wakes, wins on
// B's forgotten vote and D's, and overwrites the changes.
func TestReplicaThatWasGivenUpMayOnlyBePaused(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 5)
		a, others := w.roles()
		b, c, d, e := others[0], others[1], others[2], others[3]
		lateRequest := w.campaignHalfway(a, b, c, d)
		a.pausedUntil, c.pausedUntil = w.now, w.now.Add(4*time.Second)

		w.route = only(func(m consensus.Message) bool { return among(m, a, b, e) || among(m, a, b, d, e) && is(m, "hello") })
		b.config.Without = []int{c.config.ID}
		b.restartWith(consensus.Stored{})
		w.run(10 * ms)
		a.pausedUntil = w.now.Add(1100 * ms) // so that it stays in office while B waits out C
		w.expectNoCommit(c.pausedUntil.Sub(w.now) - 150*ms)

		w.finishCampaign(c, d, lateRequest)
	}
}

func TestEmptyReplicaDoesNotVoteBeforeItHasCaughtUp(t *testing.T) {
	for _, admittedByLeader := range []bool{true, false} {
		w := newCluster(t, 1, 3)
		a, others := w.roles()
		b, c := others[0], others[1]
		w.route = only(func(m consensus.Message) bool {
			if admittedByLeader {
				return among(m, a, c) || among(m, a, b) && is(m, "hello")
			}
			return is(m, "hello")
		})
		b.restartWith(consensus.Stored{})
		w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
		w.run(50 * ms)
		a.crash()
		w.route = only(func(m consensus.Message) bool {
			if m.From == b.config.ID && (is(m, "MsgPreVoteResp") || is(m, "MsgVoteResp")) && b.savedIndex() == 0 {
				w.failf("%v was sent with an empty log", m)
			}
			return true
		})
		w.expectNoCommit(2 * time.Second)
		a.start()
		w.settle()
	}
}

// Without marks, replicas that lag must vote for there to be a leader. B has forgotten a
// change that only A has now, and must not vote for C.
func TestOldCopyWithNoMarkElectsNoShortLog(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.dropMarks()
	a, others := w.roles()
	b, c := others[0], others[1]
	old := b.stored
	w.commitAmong(a, b)

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") || among(m, b, c) })
	b.restartWith(old)
	w.expectNoCommit(3 * time.Second)
	w.route = healthy
	w.settle()
}

// The hello that admitted an earlier run of B arrives again, after B has lost a later change.
func TestAdmissionIsForOneRun(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b := others[0]
	b.restart()
	w.settle()
	oldDisk := b.stored
	admission := w.overhearHello(a, b)
	w.commitAmong(a, b)
	a.crash()
	b.restartWith(oldDisk)
	w.route = healthy
	w.Send(admission) // which tells it of its earlier run
	w.Send(admission)
	w.expectNoCommit(3 * time.Second)
	a.start()
	w.settle()
}

// B votes for A and restarts with its disk intact. C, which is slow, campaigns in the same
// term and asks B's new run. A has won, but has saved no entry that would show it.
func TestNoVoteInTheTermInWhichARunStarts(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 3)
		b, others := w.roles()
		a, c := others[0], others[1]
		w.await("equal logs", time.Second, func() bool {
			last := b.run.Status().Replicas[b.config.ID-1].Last
			return a.savedIndex() == last && c.savedIndex() == last
		})
		var vote, backsA, backsC consensus.Message
		w.route = only(func(m consensus.Message) bool {
			switch {
			case is(m, "MsgPreVoteResp") && m.From == a.config.ID && m.To == c.config.ID:
				backsC = m
			case is(m, "MsgPreVoteResp") && m.From == b.config.ID && m.To == a.config.ID:
				backsA = m
			}
			return is(m, "hello") || is(m, "MsgPreVote")
		})
		b.run.input(b.run.Resign)
		w.await("pre-votes", time.Second, func() bool { return backsA.To != 0 && backsC.To != 0 })
		w.route = only(func(m consensus.Message) bool {
			if is(m, "MsgVoteResp") {
				vote = m
			}
			return is(m, "hello") && m.To != c.config.ID || is(m, "MsgVote") && m.To == b.config.ID
		})
		w.deliver(backsA)
		w.await("vote", 50*ms, func() bool { return vote.To != 0 })
		w.run(2 * ms)
		a.stalledUntil = w.now.Add(time.Second)
		w.deliver(vote)
		w.route = only(func(m consensus.Message) bool {
			return is(m, "hello") || among(m, b, c) && (is(m, "MsgVote") || is(m, "MsgVoteResp"))
		})
		b.restart()
		w.await("admission", 100*ms, func() bool { return b.phase() != consensus.Recovering })
		w.deliver(backsC)
		w.run(5 * ms) // Send fails if two replicas now lead in one term
	}
}

// The heartbeat tells B that entries are committed which its earlier run had, and which this one lacks.
func TestMessageToAnEarlierRunIsDropped(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b := others[0]
	var heartbeat consensus.Message
	w.route = only(func(m consensus.Message) bool {
		if is(m, "MsgHeartbeat") && among(m, a, b) {
			heartbeat = m
		}
		return true
	})
	w.run(100 * ms)
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") || m.To != b.config.ID })
	b.restartWith(consensus.Stored{})
	w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
	w.deliver(heartbeat) // raft would panic
	w.route = healthy
	w.settle()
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

// The replicas had begun to create one cluster, and one is started again to create another.
func TestCreationThatWasStoppedStillNeedsAgreement(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	w.startAll()
	w.run(500 * ms)
	w.powerCut()
	w.route, w.hosts[1].config.Create = healthy, 2
	w.startAll()
	w.expectNoCommit(3 * time.Second)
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

func TestAnOperatorCanGiveUpAReplicaThatRunsWithAnotherClustersDisk(t *testing.T) {
	other := newCluster(t, 99, 3)
	w := newCluster(t, 1, 3)
	for _, h := range w.hosts {
		h.crash()
	}
	w.hosts[0].restartWith(consensus.Stored{Label: consensus.Label{Lineage: other.hosts[0].stored.Lineage, Term: 50}})
	for _, h := range w.hosts[1:] {
		h.mark, h.config.Without = 0, []int{1}
		h.restart()
	}
	w.progress(3 * time.Second)
}

func TestOnlyAPowerCutCountsAsARebootOfAll(t *testing.T) {
	eachSize(t, func(w *world) {
		for _, h := range w.hosts {
			w.settle()
			if h.run.AfterReboot() {
				w.failf("a creation counts")
			}
			h.restart()
			if w.settle(); h.run.AfterReboot() {
				w.failf("the reboot of one counts")
			}
		}
		w.bootAfterPowerCut(w.hosts...)
		w.await("leader", 10*time.Second, func() bool { leader, _ := w.roles(); return leader != nil })
		if leader, _ := w.roles(); !leader.run.AfterReboot() {
			w.failf("the first leader after a power cut does not know of it")
		}
		w.progress(time.Second)
		if leader, _ := w.roles(); leader.run.AfterReboot() {
			w.failf("the leader would weigh the power cut again, on its followers' late word")
		}
		w.run(time.Second)
		for _, h := range w.hosts {
			if h.run.AfterReboot() {
				w.failf("a later leader would weigh the same power cut again")
			}
		}
	})
}

func TestDiskOfAnotherClusterIsIgnored(t *testing.T) {
	other := newCluster(t, 99, 3)
	eachSize(t, func(w *world) {
		w.hosts[0].crash()
		w.run(10 * ms)
		w.hosts[1].run.HungUp(1)
		w.hosts[0].restartWith(consensus.Stored{Label: consensus.Label{Lineage: other.hosts[0].stored.Lineage, Term: 50}})
		w.run(2 * time.Second)
		w.progress(100 * ms)
		w.expectWaiting(w.hosts[0], "another cluster")
		if phase := w.hosts[0].phase(); phase != consensus.Foreign {
			w.failf("the foreign disk's replica calls itself %v", phase)
		}
		if status := w.hosts[1].run.Status(); status.Replicas[0].Phase != consensus.Foreign || status.Term >= 50 {
			w.failf("the foreign disk was heeded: %+v", status)
		}
	})
}
