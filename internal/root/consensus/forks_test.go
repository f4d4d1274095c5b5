package consensus_test

import (
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

const laterChange = 1 << 20

func TestAForkWithdrawsUntilItsLossIsAccepted(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, _ *host) {
		leader.run.RemindOfChange(laterChange)
		w.run(time.Second)
		w.powerCut()
		w.startAll()
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(b, "removed or rolled back")
		w.forgetWhatIsLost()
		b.acceptLoss()
		w.settle()
	})
}

func TestADeposedLeaderIsNoFork(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, c *host) {
		w.route = only(func(m consensus.Message) bool { return among(m, b, c) })
		leader.run.RemindOfChange(laterChange)
		w.progress(2 * time.Second)
		w.route = healthy
		w.settle()
	})
}

// C is removed and another takes its id. A and B go back to images from before that, and form a fork with C.
func TestTodaysMembersGoOnWithoutAFork(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		old := map[*host]consensus.Stored{a: a.stored, b: b.stored, c: c.stored}
		w.dropMarks()
		w.growTo(5)
		if err := w.retire(c); err != nil {
			w.failf("%v", err)
		}
		w.expectRoleAfterAWhile(c, consensus.Outside)
		w.invite()
		w.settleMembers()
		w.powerCut()
		today, disk := w.judge, c.stored

		w.judge = newJudge()
		w.run(time.Second) // for the messages under way
		a.stored, b.stored, c.stored = old[a], old[b], old[c]
		w.beginAftermath()
		for _, h := range []*host{a, b, c} {
			h.start()
		}
		w.run(time.Second)
		leader, _ := w.roles()
		leader.run.RemindOfChange(laterChange)
		w.run(time.Second)

		w.judge = today
		w.linked = func(from, to *host) bool { return to != c || from != a && from != b } // they call the removed machine
		c.restartWith(disk)
		w.startAll()
		w.progress(5 * time.Second)
	})
}

func TestAnOlderReplicaThatSleptThroughTheSwitchIsShownAsSuch(t *testing.T) {
	u := beginUpgrade(t, 1)
	u.hosts[2].pausedUntil = u.now.Add(10 * time.Second)
	u.route = only(func(m consensus.Message) bool { return m.To != 3 })
	for _, h := range u.hosts[:2] {
		h.config.Format, h.config.Without = 4, []int{3}
		h.restart()
	}
	u.run(3 * time.Second)
	u.written = 4
	u.run(7 * time.Second)
	u.route = healthy
	u.run(5 * time.Second)
	if leader, _ := u.roles(); leader.run.Status().Member(3).Phase != consensus.OtherVersion {
		u.failf("it is shown as %v", leader.run.Status().Member(3).Phase)
	}
}

func TestAForkOfMostMembersGivesWayToLaterDisks(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		old := map[*host]consensus.Stored{a: a.stored, b: b.stored, c: c.stored}
		w.dropMarks()
		w.growTo(5)
		w.powerCut()
		w.judge = newJudge()
		w.run(time.Second) // for the messages under way
		a.stored, b.stored, c.stored = old[a], old[b], old[c]
		w.beginAftermath()
		for _, h := range w.hosts[:3] {
			h.start()
		}
		w.run(time.Second)
		leader, _ := w.roles()
		leader.run.RemindOfChange(laterChange)
		w.run(time.Second)

		w.startAll()
		w.run(time.Second)
		a.acceptLoss()
		w.expectNoCommit(5 * time.Second)
		w.expectWaiting(b, "roots [4 5] have later disks")
		w.expectWaiting(w.hosts[3], "keep root 4's disk")

		w.route = only(func(m consensus.Message) bool { return m.To != 1 || m.From <= 3 }) // as if 1 had been removed
		w.run(time.Second)
		for _, h := range w.hosts[:3] {
			h.config.Acceptance = consensus.Acceptance{}
			h.restart()
		}
		w.hosts[1].acceptLoss()
		w.expectNoCommit(5 * time.Second)
		w.expectWaiting(w.hosts[3], "keep root 4's disk")
	})
}
