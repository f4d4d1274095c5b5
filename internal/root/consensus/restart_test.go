package consensus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// A restarted replica needs a leader that commits without it, or else every other replica.
// Where it has neither, the return of the missing ones is enough, and so is an operator's word.
func TestRestartedReplicasNeedALeaderOrEveryReplica(t *testing.T) {
	for _, c := range []struct {
		replicas, dead, restarts int
		gap                      time.Duration
		waits                    bool
	}{
		{3, 0, 3, 0, false}, {3, 0, 3, 100 * ms, false}, {5, 0, 5, 20 * ms, false}, {5, 1, 1, 0, false}, {5, 1, 4, 500 * ms, false},
		{3, 1, 1, 0, true}, {3, 1, 2, 0, true}, {5, 2, 1, 0, true}, {5, 2, 3, 0, true}, {5, 1, 2, 0, true}, {5, 1, 4, 10 * ms, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(30) {
				w := newCluster(t, seed, c.replicas)
				order := w.rand.Perm(c.replicas)
				var dead []int
				for _, i := range order[:c.dead] {
					w.hosts[i].crash()
					dead = append(dead, i+1)
				}
				w.run(10 * time.Second)
				for turn, i := range order[c.dead : c.dead+c.restarts] {
					h := w.hosts[i]
					w.after(time.Duration(turn)*c.gap, func() { h.crash(); w.after(50*ms, h.start) })
				}
				w.run(time.Duration(c.restarts-1)*c.gap + 50*ms)
				if restarted := w.hosts[order[c.dead]]; c.waits {
					w.expectNoCommit(3 * time.Second)
					w.expectWaiting(restarted, fmt.Sprintf("waiting for roots %v, since", slices.Sorted(slices.Values(dead))))
					if seed%2 == 0 {
						w.startAll()
					} else {
						restarted.config.Without = dead
						restarted.restart()
						w.run(time.Second) // in which it listens for the others
					}
				}
				w.progress(time.Second)
				w.settle()
			}
		})
	}
}

// A and B commit a change while C is down. In a power cut B's machine goes back to an image, mark and all.
// A is slow to return, and so is every client that heard of the change: a client's memory comes too late.
func TestMachineThatIsRolledBackInAPowerCutLosesNothing(t *testing.T) {
	for seed := range uint64(20) {
		w := newCluster(t, seed, 3)
		a, b, c, seen := w.rollBack(never)
		b.restart()
		c.restart()
		w.expectNoCommit(10 * time.Second)
		c.run.Remind(seen)
		a.start()
		w.settle()
	}
}

// A and B commit a change while C is down. A dies, and B returns with a copy from before.
func TestMarkExposesAnOldCopy(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	c.crash()
	old := b.stored
	w.progress(time.Second)
	w.progress(time.Second)
	a.crash()
	b.restartWith(old)
	c.config.Without = []int{a.config.ID}
	c.start()
	w.expectNoCommit(3 * time.Second)
	w.expectWaiting(c, fmt.Sprintf("waiting for roots [%d]", a.config.ID))
	a.start()
	w.settle()
}

// B crashes with an entry on its disk but not yet in its mark. Its next run acknowledges
// that entry as it is. The copy from before the entry must then be exposed.
func TestMarkMovesBeforeARunPromisesAnything(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	c.crash()
	w.await("an entry on its way to the disk", time.Second, func() bool { return b.run.write != nil && len(b.run.write.Entries) > 0 })
	w.idle = true
	old, newest := b.stored, w.newest
	b.stored, b.run = b.stored.After(*b.run.write), nil

	// B goes on at an operator's word. Of the leader's appends, only one with the entry that B has already gets through.
	repeat := fmt.Sprintf("index %d+1", b.savedIndex()-1)
	w.route = func(m consensus.Message) []time.Duration {
		if is(m, "MsgApp") && strings.HasSuffix(m.String(), repeat) {
			return []time.Duration{10 * ms} // by when B is admitted
		}
		return only(func(m consensus.Message) bool { return !is(m, "MsgApp") })(m)
	}
	a.pausedUntil = w.now.Add(1100 * ms) // so that it stays in office while B waits out C
	b.config.Without = []int{c.config.ID}
	b.start()
	w.run(1100 * ms)
	w.await("the entry's commit", time.Second, func() bool { return w.newest > newest })

	a.crash()
	b.config.Without = nil
	b.restartWith(old)
	c.config.Without = []int{a.config.ID}
	c.start()
	w.route, w.idle = healthy, false
	w.expectNoCommit(3 * time.Second)
}

// An image of the whole machine brings back the mark too. Others that are working still
// have the first word.
func TestOldImageIsAdmittedByTheOthersIfTheyCan(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	old, oldMark := b.stored, b.mark
	w.commitAmong(a, b)

	w.route = only(func(m consensus.Message) bool { return is(m, "hello") || among(m, b, c) })
	b.crash()
	b.stored, b.mark = old, oldMark
	a.crash()
	w.run(time.Second)
	a.start()
	b.start()
	w.expectNoCommit(200 * ms)
	w.route = healthy
	w.settle()
}

func TestDisksWithNoMarkWaitForEveryReplica(t *testing.T) {
	eachSize(t, func(w *world) {
		w.powerCut()
		w.dropMarks()
		for _, h := range slices.Delete(slices.Clone(w.hosts), 1, 2) {
			h.start()
		}
		w.expectNoCommit(5 * time.Second)
		w.expectWaiting(w.hosts[2], "waiting for roots [2], since roots [1 3")
		if phase := w.hosts[0].run.Status().Replicas[1].Phase; phase != consensus.Missing {
			w.failf("the replica that is down is %v", phase)
		}
		w.hosts[1].stored = consensus.Stored{}
		w.hosts[1].start()
		w.progress(time.Second)
		w.settle()
	})
}

func TestGoingOnWithoutAReplica(t *testing.T) {
	eachSize(t, func(w *world) {
		w.powerCut()
		w.dropMarks()
		w.hosts[2].config.Without = []int{1}
		for _, h := range w.hosts[1:] {
			h.start()
		}
		w.progress(2 * time.Second)
		w.hosts[0].start()
		w.settle()
	})
}

// The leader's disk fills while its followers restart, so that its memory holds entries
// that no disk has.
func TestFullDiskOfTheLeaderStopsNoRestart(t *testing.T) {
	for _, markless := range []bool{false, true} {
		t.Run(fmt.Sprint("markless=", markless), func(t *testing.T) {
			eachSize(t, func(w *world) {
				if markless {
					w.dropMarks()
				}
				leader, others := w.roles()
				leader.stalledUntil = w.now.Add(time.Hour)
				w.run(100 * ms)
				for _, h := range others {
					h.crash()
				}
				w.run(time.Second)
				w.startAll()
				w.progress(2 * time.Second)
			})
		})
	}
}

func TestFullDiskOfAFollowerStopsNoRestart(t *testing.T) {
	for seed := range uint64(100) {
		w := newCluster(t, seed, 3)
		for _, h := range w.hosts {
			h.syncTakes = 10 * ms
		}
		leader, others := w.roles()
		others[0].stalledUntil = w.now.Add(time.Hour)
		w.run(2*time.Second + time.Duration(w.rand.Int64N(int64(50*ms))))
		leader.crash()
		others[1].crash()
		w.run(time.Second)
		w.startAll()
		w.progress(2 * time.Second)
	}
}

// Two replicas take their bar from the third, which dies before they have its log. They cannot
// tell whether one of them had acknowledged those entries and was rolled back.
func TestDeathOfTheLongestLogMakesRestartedReplicasWait(t *testing.T) {
	for seed := range uint64(30) {
		w := newCluster(t, seed, 3)
		leader, others := w.roles()
		others[0].crash()
		others[1].crash()
		w.run(time.Second)
		w.startAll()
		w.await("admission", time.Second, func() bool {
			return others[0].phase() != consensus.Recovering && others[1].phase() != consensus.Recovering
		})
		leader.crash()
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(others[0], "--without")
		others[0].config.Without = []int{leader.config.ID}
		others[0].restart()
		w.progress(2 * time.Second)
		w.settle()
	}
}

func TestStatusNamesTheFullDiskThatKeepsAnyoneFromLeading(t *testing.T) {
	w := newCluster(t, 1, 3)
	leader, others := w.roles()
	others[0].stalledUntil = w.now.Add(time.Hour)
	leader.crash()
	w.expectNoCommit(3 * time.Second)
	w.expectWaiting(others[1], fmt.Sprintf("roots [%d] cannot write their disks", others[0].config.ID))
}

// The other two would elect a candidate whose own vote is still on its way to the disk.
// Send fails if it then leads.
func TestCandidateWaitsForItsOwnDisk(t *testing.T) {
	w := newCluster(t, 1, 3)
	leader, others := w.roles()
	w.route = only(func(m consensus.Message) bool { return !is(m, "MsgPreVote") || m.From == others[0].config.ID })
	others[0].stalledUntil = w.now.Add(800 * ms)
	leader.restart()
	w.run(10 * ms)
	w.progress(3 * time.Second)
}

// The leader admits B, and dies before B has caught up. B must vote for there to be a leader.
func TestWholeDiskThatWasAdmittedHelpsToReplaceTheLeader(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.route = only(func(m consensus.Message) bool { return among(m, a, c) || among(m, a, b) && is(m, "hello") })
	b.restart()
	w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
	a.crash()
	w.route = healthy
	w.progress(time.Second)
}

// Only the leader has saved the last entries when its disk fills, and the others restart.
func TestFullDiskThatAloneHasTheLongestLogStopsNoRestart(t *testing.T) {
	eachSize(t, func(w *world) {
		leader, others := w.roles()
		for _, h := range others {
			h.crash()
		}
		w.run(time.Second)
		leader.stalledUntil = w.now.Add(time.Hour)
		w.startAll()
		w.progress(4 * time.Second)
		w.await("a leader that can write", time.Second, func() bool { next, _ := w.roles(); return next != nil && next != leader })
	})
}
