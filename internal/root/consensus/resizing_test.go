package consensus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// invite starts an empty host, and has the leader add it.
func (w *world) invite() *host {
	w.t.Helper()
	leader, _ := w.roles()
	m, id, err := leader.run.WithAdded(fmt.Sprint("host-", w.rand.Uint32()))
	if err != nil || leader.run.Change(m) != nil {
		w.failf("cannot add a replica: %v", err)
	}
	w.addHosts(id)
	w.hosts[id-1].restartWith(consensus.Stored{})
	return w.hosts[id-1]
}

func (w *world) retire(h *host) error {
	leader, _ := w.roles()
	m, err := leader.run.WithRemoved(h.config.ID)
	if err != nil {
		return err
	}
	return leader.run.Change(m)
}

// roleOf returns a host's role in the leader's log, or Outside if there is no leader.
func (w *world) roleOf(h *host) consensus.Role {
	if leader, _ := w.roles(); leader != nil {
		return leader.run.Membership().Roles[h.config.ID-1]
	}
	return consensus.Outside
}

func (w *world) expectRoleAfterAWhile(h *host, want consensus.Role) {
	w.t.Helper()
	if w.run(2 * time.Second); w.roleOf(h) != want {
		w.failf("replica %d is %v, not %v", h.config.ID, w.roleOf(h), want)
	}
}

func (w *world) growTo(voters int) {
	for len(w.hosts) < voters {
		w.invite()
	}
	w.settleMembers()
}

// appendOnlyAmong lets everything else through.
func (w *world) appendOnlyAmong(hosts ...*host) {
	w.route = only(func(m consensus.Message) bool { return !m.Appends() || among(m, hosts...) })
}

func eachOfThree(t *testing.T, script func(w *world, leader, b, c *host)) {
	t.Parallel()
	for seed := range uint64(5) {
		w := newCluster(t, seed, 3)
		w.run(200 * ms)
		leader, others := w.roles()
		script(w, leader, others[0], others[1])
	}
}

func TestEveryReplicaCanBeExchanged(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(6)
		for _, h := range w.hosts[:3] {
			if err := w.retire(h); err != nil {
				w.failf("%v", err)
			}
			w.await("news of its removal", 2*time.Second, func() bool { return h.run.Status().Removed })
			w.settleMembers()
		}
		w.powerCut()
		for _, h := range w.hosts[3:] {
			h.start()
		}
		w.settle()
	})
}

func TestADeadReplicaOfThreeIsExchanged(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, dead *host) {
		expect := func(err error, text string) {
			if err == nil || !strings.Contains(err.Error(), text) {
				w.failf("got %v, not %q", err, text)
			}
		}
		expect(w.retire(b), "add another root first")
		dead.crash()
		w.run(2 * time.Second)
		_, _, err := leader.run.WithAdded("new")
		expect(err, "remove them first")
		b.run.Hold(true)
		if err := w.retire(dead); err != nil || count(w.settleMembers(), consensus.Voter) != 2 {
			w.failf("it is not removed: %v", err)
		}
		added := w.invite()
		w.expectRoleAfterAWhile(added, consensus.Invited)
		b.run.Hold(false)
		w.expectRoleAfterAWhile(added, consensus.Voter)
	})
}

func TestAReplicaThatWorksStaysWhileAnotherIsDown(t *testing.T) {
	w := newCluster(t, 1, 5)
	_, others := w.roles()
	others[0].crash()
	if w.run(2 * time.Second); w.retire(others[1]) == nil {
		w.failf("it is being removed")
	}
}

// A follower that has not heard of a replacement could make a majority of the fewer voters with the old machine.
func TestARemovalWaitsUntilAllKnowEveryRun(t *testing.T) {
	w := newCluster(t, 1, 5)
	_, others := w.roles()
	w.route = only(func(m consensus.Message) bool { return !is(m, "hello") || m.To != others[0].config.ID })
	others[1].restartWith(consensus.Stored{})
	if w.run(2 * time.Second); w.retire(others[2]) != nil {
		w.failf("the removal is refused")
	}
	w.expectRoleAfterAWhile(others[2], consensus.Retiring)
}

func TestAReplicaThatNeverStartsHoldsNothingUp(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, c *host) {
		w.invite().crash()
		w.settle()
		w.powerCut()
		for _, h := range w.hosts[:3] {
			h.start()
		}
		w.settle()
		c.crash()
		w.settle()
	})
}

func TestAMajorityOfTheFoundersIsNoneOnceOthersVote(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(5)
		leader, others := w.roles()
		w.appendOnlyAmong(leader, others[0])
		w.expectNoCommit(time.Second)
		w.route = healthy
		w.run(5 * time.Second) // so that snapshots have replaced the entries
		w.powerCut()
		w.hosts[0].resume()
		w.hosts[1].resume()
		w.expectNoCommit(3 * time.Second)
	})
}

func TestEveryReplicaKnowsWhereItsLogHadNoChangeOfMembers(t *testing.T) {
	eachOfThree(t, func(w *world, leader, _, _ *host) {
		changes := map[uint64]bool{}
		w.invite()
		for range 2000 {
			changes[leader.run.Membership().Index] = true
			w.run(ms)
		}
		w.run(5 * time.Second) // so that snapshots have replaced the entries
		w.powerCut()
		for _, h := range w.hosts {
			h.resume()
		}
		w.run(3 * time.Second)
		for _, h := range w.hosts {
			for index := uint64(1); index < h.run.Membership().Index+3; index++ {
				if h.run.HasSkipped(index) == changes[index] {
					w.failf("replica %d is wrong about index %d; the changes were at %v", h.config.ID, index, changes)
				}
			}
			if h.run.HasSkipped(1 << 40) {
				w.failf("replica %d judges an index that it has not reached", h.config.ID)
			}
		}
	})
}

// The leader forgets the progress of both followers, in the order of their ids. So each takes each part.
func TestARestartCommitsNothingThatTwoOfFourHold(t *testing.T) {
	for holder := range 2 {
		t.Run(fmt.Sprint(holder), func(t *testing.T) {
			eachOfThree(t, func(w *world, _, _, _ *host) {
				w.growTo(4)
				leader, others := w.roles()
				w.appendOnlyAmong(leader, others[holder])
				w.after(300*ms, others[1-holder].restart)
				w.expectNoCommit(time.Second)
			})
		})
	}
}

func TestAReplicaVotesOnlyOnceAllHaveSavedItAndIsAwaitedBefore(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, _ *host) {
		added := w.invite()
		w.appendOnlyAmong(leader, b, added)
		w.expectRoleAfterAWhile(added, consensus.Joining)
		w.powerCut()
		w.route = healthy
		for _, h := range w.hosts[:3] {
			h.start()
		}
		w.expectNoCommit(3 * time.Second)
		added.start()
		w.settleMembers()
	})
}

// A change is saved on A and the two that were added. A and B go back to images from when there were three, and C lags.
func TestFoundersThatAreRolledBackWaitForThoseThatWereAdded(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		images := map[*host]image{a: {a.stored, a.mark}, b: {b.stored, b.mark}}
		w.growTo(5)
		w.commitAmong(a, w.hosts[3], w.hosts[4])
		w.powerCut()
		w.route = healthy
		for _, h := range []*host{a, b} {
			h.mark = images[h].mark
			h.restartWith(images[h].stored)
		}
		c.resume()
		w.expectNoCommit(3 * time.Second)
		w.startAll()
		w.settle()
	})
}

// Only A and X have the entry by which X no longer votes, and the changes before it. After a power cut the others wait for X, and A loses its disk.
func TestAReplicaThatIsLeavingLeadsIfItAloneHasTheLog(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(4)
		a, others := w.roles()
		x := others[0]
		if err := w.retire(x); err != nil {
			w.failf("%v", err)
		}
		w.route = only(func(m consensus.Message) bool {
			return !m.Appends() || m.To == x.config.ID || !m.Has(consensus.Leaving) && w.roleOf(x) == consensus.Retiring
		})
		w.expectRoleAfterAWhile(x, consensus.Leaving) // and no further, since that is not committed
		w.powerCut()
		w.route = healthy
		w.divide(x)
		w.startAll()
		w.expectNoCommit(3 * time.Second)
		a.restartWith(consensus.Stored{})
		w.linked = nil
		w.settleMembers()
	})
}

func TestAChangeThatIsOverwrittenIsForgotten(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		w.divide(a)
		w.invite().crash()
		w.appendOnlyAmong()
		var next *host
		w.await("an election", 2*time.Second, func() bool {
			return slices.ContainsFunc([]*host{b, c}, func(h *host) bool { next = h; return h.run.Status().Leader == h.config.ID })
		})
		if next.run.Change(a.run.Membership()) == nil {
			w.failf("a leader changes the members before it has committed anything")
		}
		w.linked, w.route = nil, healthy
		if w.settle(); a.run.Membership().Index != 0 {
			w.failf("the old leader still has %+v", a.run.Membership())
		}
	})
}

func TestALossIsAcceptedAmongTodaysMembers(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(5)
		if err := w.retire(w.hosts[0]); err != nil {
			w.failf("%v", err)
		}
		w.settleMembers()
		w.powerCut()
		for _, h := range w.hosts[:4] {
			h.stored = consensus.Stored{}
		}
		w.forgetWhatIsLost()
		w.hosts[4].config.Acceptance = consensus.Acceptance{Given: true, Terms: lossTerms}
		for _, h := range w.hosts[1:] {
			h.config.Create = 0
			h.start()
		}
		w.settle()
	})
}

func TestARemovedReplicaLearnsOfItThoughItsDiskIsEmpty(t *testing.T) {
	eachOfThree(t, func(w *world, _, b, _ *host) {
		w.growTo(4)
		b.crash()
		w.run(2 * time.Second)
		if err := w.retire(b); err != nil {
			w.failf("%v", err)
		}
		w.settleMembers()
		b.restartWith(consensus.Stored{})
		w.await("news of its removal", 2*time.Second, func() bool { return b.run.Status().Removed })
	})
}

// A root that exits is not started again, and the others would wait for this one.
func TestAVoterTakesNoOldDisksWordThatItWasRemoved(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		w.growTo(4)
		if err := w.retire(w.hosts[3]); err != nil {
			w.failf("%v", err)
		}
		w.settleMembers()
		w.run(time.Second)
		oldB, oldC := b.stored, c.stored
		added := w.invite()
		w.settleMembers()
		w.powerCut()
		b.restartWith(oldB)
		c.restartWith(oldC)
		added.restartWith(consensus.Stored{})
		if w.run(2 * time.Second); added.run.Status().Removed {
			w.failf("it takes itself to be removed, though replica %d has it as a voter", a.config.ID)
		}
	})
}

func TestAReplicaThatDiesWhileItJoinsGetsNoVote(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, _ *host) {
		added, everything := w.invite(), w.route
		w.appendOnlyAmong(leader, b, added)
		w.expectRoleAfterAWhile(added, consensus.Joining)
		added.crash()
		w.run(2 * time.Second)
		w.route = everything
		w.expectRoleAfterAWhile(added, consensus.Joining)
	})
}

func TestFoundersThatGoOnAloneOverwriteNoLaterMembersLog(t *testing.T) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(5)
		founder, added := w.hosts[0], w.hosts[4]
		hello := w.overhearHello(founder, added)
		added.run.Receive(hello.Forked())
		if got := added.run.Status().Member(founder.config.ID).Phase; got != consensus.Foreign {
			w.failf("it is taken for %v", got)
		}
	})
}
