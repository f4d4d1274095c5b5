package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// B is admitted with an empty disk, and gets a term or part of the log but never
// catches up. Then A, which alone has the last change, loses its disk too.
func TestDiskThatNeverCaughtUpIsStillLost(t *testing.T) {
	for _, partOfTheLog := range []bool{false, true} {
		w := newCluster(t, 1, 3)
		a, others := w.roles()
		b, c := others[0], others[1]
		var disk consensus.Stored
		if partOfTheLog {
			disk = b.stored
		}
		w.commitAmong(a, b)

		w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
		b.restartWith(disk)
		w.await("admission", time.Second, func() bool { return b.phase() == consensus.CatchingUp })
		w.run(50 * ms)
		b.restart()
		a.restartWith(consensus.Stored{})
		w.route = healthy
		w.expectNoCommit(3 * time.Second)
		w.expectWaiting(c, "--accept-loss")
	}
}

// loseMostDisks leaves the hosts down with empty or old disks, and returns the others.
func (w *world) loseMostDisks(old map[*host]consensus.Stored) (lost, left []*host) {
	hosts := slices.Clone(w.hosts)
	w.rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	lost, left = hosts[:len(hosts)/2+1], hosts[len(hosts)/2+1:]
	for _, h := range lost {
		h.crash()
		h.stored = old[h]
	}
	w.run(2 * time.Second) // for the messages that they have sent
	return lost, left
}

func (h *host) acceptLoss() {
	h.config.Acceptance = consensus.Acceptance{Given: true, Terms: lossTerms}
	h.restart()
	h.config.Acceptance = consensus.Acceptance{}
}

func TestLosingMostDisksNeedsAnOperatorsWord(t *testing.T) {
	for _, kind := range []string{"empty", "old"} {
		t.Run(kind, func(t *testing.T) {
			eachSize(t, func(w *world) {
				old := map[*host]consensus.Stored{}
				for _, h := range w.hosts {
					if kind == "old" {
						old[h] = h.stored
					}
				}
				w.settle()
				w.settle()
				lost, _ := w.loseMostDisks(old)
				w.startAll() // with Create left on
				w.expectNoCommit(5 * time.Second)
				w.expectWaiting(lost[0], "--accept-loss")

				w.forgetWhatIsLost()
				w.hosts[w.rand.IntN(len(w.hosts))].acceptLoss()
				w.progress(2 * time.Second)
				w.settle()
				if w.losses != 1 {
					w.failf("the loss was applied %d times", w.losses)
				}
			})
		})
	}
}

// A root that starts late with the same word finds the others going on, though their disks are not whole yet.
func TestALossIsAcceptedOnceThoughARootStartsLateWithTheSameWord(t *testing.T) {
	for late := range 40 {
		w := newCluster(t, 1, 5)
		w.settle()
		lost, left := w.loseMostDisks(nil)
		left[1].crash()
		left[1].stored = consensus.Stored{}
		w.forgetWhatIsLost()
		w.startAll()
		left[0].acceptLoss()
		w.await("a succession", 2*time.Second, func() bool { return lost[0].phase() == consensus.CatchingUp })
		w.run(time.Duration(late) * 5 * ms)
		lost[0].crash()
		lost[0].stored = consensus.Stored{}
		lost[0].acceptLoss()
		w.progress(3 * time.Second)
		if w.settle(); w.losses != 1 {
			w.failf("the loss was applied %d times", w.losses)
		}
	}
}

func TestAcceptingALossWhereThereIsNoneChangesNothing(t *testing.T) {
	eachSize(t, func(w *world) {
		w.powerCut()
		w.hosts[0].stored = consensus.Stored{}
		w.hosts[0].acceptLoss()
		w.startAll()
		w.settle()
		if w.losses != 0 {
			w.failf("a loss was applied")
		}
	})
}

// The disk has entries that were committed, and that the cluster has since gone on without.
func TestLostDiskThatTurnsUpAfterwardsIsIgnored(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	c.crash()
	w.run(5 * time.Second)
	a.crash()
	b.crash()
	found := a.stored
	a.stored, b.stored = consensus.Stored{}, consensus.Stored{}
	w.forgetWhatIsLost()
	c.acceptLoss()
	w.startAll()
	w.settle()

	a.crash()
	a.stored, a.unjudged = found, true
	a.start()
	w.run(2 * time.Second)
	w.progress(time.Second)
	w.expectWaiting(a, "another cluster")
}

// Whoever leads after an accepted loss has told its Machine of it, whatever happens meanwhile.
func TestAcceptingALossInAStorm(t *testing.T) {
	for share := range uint64(4) {
		t.Run(fmt.Sprint(share), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + share; seed < *firstSeed+*seeds; seed += 4 {
				acceptLossInAStorm(t, seed)
			}
		})
	}
}

func acceptLossInAStorm(t *testing.T, seed uint64) {
	s := newStorm(t, seed)
	s.marks, s.replay, s.keepsDisks = allMarks, 0, true
	s.startAll()
	s.settle()
	s.rage(50)
	s.over = true
	s.loseMostDisks(nil)
	s.forgetWhatIsLost()

	s.over = false
	s.startAll()
	s.hosts[s.rand.IntN(len(s.hosts))].acceptLoss()
	s.rage(100)
	s.calm()
	s.startAll()
	// The operator does what the roots say: gives the word again if its run was killed, and
	// empties a survivor that was down when the others went on.
	for range 3 {
		s.run(3 * time.Second)
		if leader, _ := s.roles(); leader != nil {
			break
		}
		s.emptyForeignDisks()
		s.hosts[0].acceptLoss()
	}
	s.emptyForeignDisks()
	s.settle()
}

// emptyForeignDisks keeps the lineage of the disk with the highest term.
func (w *world) emptyForeignDisks() {
	newest := slices.MaxFunc(w.hosts, func(a, b *host) int { return int(a.stored.Term) - int(b.stored.Term) })
	if leader, _ := w.roles(); leader != nil {
		newest = leader
	}
	for _, h := range w.hosts {
		if lineage := h.stored.Lineage; lineage != 0 && lineage != newest.stored.Lineage {
			h.restartWith(consensus.Stored{})
		}
	}
}

func TestLossIsAcceptedOnTheLongestLog(t *testing.T) {
	w := newCluster(t, 1, 5)
	a, others := w.roles()
	lagging := others[0]
	lagging.crash()
	w.settle()
	w.settle()
	w.powerCut()
	for _, h := range others[1:] {
		h.stored = consensus.Stored{}
	}
	w.mustAcceptLoss = true // and every change is still on A's disk, as the judge demands
	lagging.acceptLoss()
	a.start()
	a.pausedUntil = w.now.Add(time.Second)
	w.startAll()
	w.settle()
}

// The hello that invited an earlier run of B arrives again, after B has lost a later change.
func TestInvitationIsForOneRun(t *testing.T) {
	w := newCluster(t, 1, 3)
	lost, left := w.loseMostDisks(nil)
	a, b := left[0], lost[0]
	w.forgetWhatIsLost()
	w.startAll()
	b.acceptLoss()
	w.settle()
	invitation := w.overhearHello(a, b)
	w.commitAmong(a, b)

	a.crash()
	b.restartWith(consensus.Stored{})
	w.route = healthy
	w.run(200 * ms) // in which it learns of its earlier run
	w.deliver(invitation)
	w.expectNoCommit(3 * time.Second)
}

// Three of five disks are lost, though two of them are already catching up. H accepts the loss
// and is cut off. The leader goes on, and only then gets H's invitation.
func TestReplicaThatHasGoneOnJoinsNoNewLineage(t *testing.T) {
	w := newCluster(t, 1, 5)
	h := w.hosts[0] // which wins a tie for the longest log
	if leader, _ := w.roles(); leader == h {
		h.restart()
		w.settle()
	}
	a, others := w.roles()
	b, c, d := others[1], others[2], others[3]
	w.idle = true
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") || among(m, a, h, d) })
	b.restartWith(consensus.Stored{})
	c.restartWith(consensus.Stored{})
	w.run(500 * ms)

	lineage := a.stored.Lineage
	a.stalledUntil = w.now.Add(300 * ms) // so that its log grows no longer than H's
	w.route = only(func(m consensus.Message) bool {
		reportOfH := m.To == d.config.ID && h.stored.Lineage == lineage
		return is(m, "hello") && (m.From != h.config.ID || reportOfH)
	})
	d.crash()
	d.stored = consensus.Stored{}
	d.acceptLoss()
	w.await("H's new lineage", 200*ms, func() bool { return h.stored.Lineage != lineage })

	w.idle = false
	w.route = only(func(m consensus.Message) bool { return among(m, a, b, c, d) })
	for range 5 {
		w.progress(2 * time.Second)
	}
	w.route = healthy
	w.run(time.Second)
	w.progress(time.Second)
	w.expectWaiting(h, "another cluster")
}

func TestRunThatFoundedTheClusterCanOutliveALoss(t *testing.T) {
	w := newCluster(t, 1, 3)
	founder, others := w.roles()
	old := founder.stored.Lineage
	for _, h := range others {
		h.crash()
		h.stored = consensus.Stored{}
	}
	w.run(time.Second)
	w.forgetWhatIsLost()
	others[0].acceptLoss()
	w.startAll()
	w.settle()
	for _, h := range w.hosts {
		if lineage := h.stored.Lineage; lineage == 0 || lineage == old || lineage != founder.stored.Lineage {
			w.failf("replica %d went from lineage %x to %x", h.config.ID, old, lineage)
		}
	}
}

// A and B have changes that C lacks. B loses its disk, and A is given up though it is only paused.
func TestLossIsAcceptedWithoutAPausedLeader(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.commitAmong(a, b)
	b.crash()
	w.run(50 * ms)
	paused := a.run
	a.run = nil // so that the judge forgets what it alone has
	w.forgetWhatIsLost()
	a.run, a.pausedUntil = paused, w.now.Add(3*time.Second)

	w.route = healthy
	b.stored, b.config.Without = consensus.Stored{}, []int{a.config.ID}
	b.acceptLoss()
	w.await("a leader", 2500*ms, func() bool { return b.run.leadership != 0 || c.run.leadership != 0 })
	w.run(5 * time.Second)
	w.progress(time.Second)
	w.expectWaiting(a, "another cluster")
}

// B is given the word, but finds two whole disks. It has not caught up when C's is lost too.
func TestWordThatWasNotNeededIsNotKept(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	b.crash()
	b.stored = consensus.Stored{}
	b.acceptLoss()
	w.run(time.Second)
	c.restartWith(consensus.Stored{})
	w.route = healthy
	w.expectNoCommit(3 * time.Second)
	w.expectWaiting(a, "--accept-loss")
}

// hauntBy has all the others hear a dead, later run of a host.
func (w *world) hauntBy(h *host) {
	for _, other := range w.hosts {
		if other != h {
			w.deliver(consensus.DeadHello(h.config.ID, other.config.ID, len(w.hosts)))
		}
	}
}

func TestEmptyReplicasThatHaveHeardDeadRunsOfEachOtherFindEachOther(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.startAll()
	for _, h := range w.hosts {
		w.hauntBy(h)
	}
	w.progress(3 * time.Second)
}

// beginSuccession returns at the moment when the only disk that is left has accepted the loss of the others.
func beginSuccession(t *testing.T) (w *world, holder *host, empty []*host) {
	w = newCluster(t, 1, 3)
	empty, left := w.loseMostDisks(nil)
	w.forgetWhatIsLost()
	w.startAll()
	left[0].acceptLoss()
	w.await("acceptance", time.Second, func() bool { return left[0].phase() == consensus.CatchingUp })
	return w, left[0], empty
}

func TestALossIsAcceptedAgainIfTheLongestLogHasToStartOver(t *testing.T) {
	w, holder, _ := beginSuccession(t)
	w.hauntBy(holder)
	w.progress(5 * time.Second)
}

func TestALossIsAcceptedAgainIfTheEmptyReplicasRestartBeforeTheyJoin(t *testing.T) {
	w, _, empty := beginSuccession(t)
	for _, h := range empty {
		h.restart()
	}
	w.progress(5 * time.Second)
}

func TestWordThatWasTakenUpAgainEndsWithItsLoss(t *testing.T) {
	w, holder, empty := beginSuccession(t)
	empty[0].restart()
	w.settle()
	for _, h := range empty {
		h.restartWith(consensus.Stored{})
	}
	w.hauntBy(holder)
	w.expectNoCommit(5 * time.Second)
	w.expectWaiting(holder, "--accept-loss")
}

func TestALossIsAcceptedOnAReplicaThatDoesNotVoteYet(t *testing.T) {
	for _, role := range []consensus.Role{consensus.Invited, consensus.Joining} {
		t.Run(role.String(), func(t *testing.T) {
			eachOfThree(t, func(w *world, leader, b, c *host) {
				leader.run.Hold(role == consensus.Invited)
				added := w.invite()
				w.appendOnlyAmong(leader, b, added)
				w.expectRoleAfterAWhile(added, role)
				w.powerCut()
				for _, h := range []*host{leader, b, c} {
					h.stored = consensus.Stored{}
				}
				w.route = healthy
				w.run(2 * time.Second)
				w.startAll()
				w.expectNoCommit(3 * time.Second)
				w.expectWaiting(added, "--accept-loss")

				w.forgetWhatIsLost()
				added.acceptLoss()
				w.progress(2 * time.Second)
				if voters := count(w.settleMembers(), consensus.Voter); voters != 4 || w.losses != 1 {
					w.failf("%d replicas vote after %d losses", voters, w.losses)
				}
			})
		})
	}
}

// Two of four voters and a new replica are a majority of five, and so are the other two with another new one.
func TestTwoNewReplicasThatBothAcceptALossDoNotBothLead(t *testing.T) {
	t.Run("once", func(t *testing.T) { acceptOnTwoNewReplicas(t, false) })
	t.Run("again, after a voter's restart", func(t *testing.T) { acceptOnTwoNewReplicas(t, true) })
}

func acceptOnTwoNewReplicas(t *testing.T, again bool) {
	eachOfThree(t, func(w *world, _, _, _ *host) {
		w.growTo(4)
		leader, _ := w.roles()
		voters := w.hosts[:4:4]
		leader.run.Hold(true)
		first := w.invite()
		w.run(time.Second)
		first.crash()
		second := w.invite()
		w.run(time.Second)
		w.powerCut()
		for _, h := range voters {
			h.stored = consensus.Stored{}
		}
		w.run(2 * time.Second)
		deaf := func(from, to *host) bool { return from == second && to == first }
		w.linked = func(from, to *host) bool { return !deaf(from, to) }
		w.startAll()
		w.expectNoCommit(3 * time.Second)

		w.forgetWhatIsLost()
		first.acceptLoss()
		second.acceptLoss()
		if again {
			w.route = only(func(m consensus.Message) bool { return !m.Invites() })
			w.run(2 * time.Second)
			voters[0].restartWith(consensus.Stored{})
			w.run(2 * time.Second)
		}
		w.route = only(func(m consensus.Message) bool {
			return !m.Invites() || among(m, first, voters[0], voters[1]) && m.From == first.config.ID || among(m, second, voters[2], voters[3])
		})
		w.run(5 * time.Second)
		if first.run.Status().Leading && second.run.Status().Leading {
			w.failf("both lead")
		}
	})
}

func TestALossIsAcceptedOnANewReplicaWhoseLogIsLongerThanAVoters(t *testing.T) {
	for asked := range 4 {
		t.Run(fmt.Sprint("the word is given to ", asked+1), func(t *testing.T) {
			eachOfThree(t, func(w *world, leader, b, c *host) {
				old := c.stored
				leader.run.Hold(true)
				added := w.invite()
				w.settle()
				newest := w.newest
				w.powerCut()
				leader.stored, b.stored, c.stored = consensus.Stored{}, consensus.Stored{}, old
				w.run(2 * time.Second)
				w.startAll()
				w.expectNoCommit(3 * time.Second)

				w.forgetWhatIsLost()
				w.hosts[asked].acceptLoss()
				w.progress(2 * time.Second)
				if voters := count(w.settleMembers(), consensus.Voter); voters != 4 || w.losses != 1 || added.savedIndex() < newest {
					w.failf("%d replicas vote after %d losses", voters, w.losses)
				}
			})
		})
	}
}

func TestALossIsAcceptedThoughASecondNewReplicaIsDown(t *testing.T) {
	eachOfThree(t, func(w *world, leader, b, c *host) {
		leader.run.Hold(true)
		kept, dead := w.invite(), w.invite()
		w.settle()
		w.powerCut()
		leader.stored, b.stored, c.stored, dead.stored = consensus.Stored{}, consensus.Stored{}, consensus.Stored{}, consensus.Stored{}
		w.run(2 * time.Second)
		for _, h := range []*host{leader, b, c, kept} {
			h.start()
		}
		w.expectNoCommit(3 * time.Second)
		w.forgetWhatIsLost()
		kept.acceptLoss()
		w.expectNoCommit(3 * time.Second) // nobody can know that its disk is empty
		w.expectWaiting(kept, "give --without as well")
		kept.config.Without = []int{dead.config.ID}
		kept.acceptLoss()
		w.progress(2 * time.Second)
	})
}

// A's old disk knows three voters, and the newest knows five. A and one empty disk are most of the three, and the others are most of the five.
// Neither may lead: the newest lacks A, and A's log lacks saved changes.
func TestAnOldLogAndANewOneThatBothAcceptALossDoNotBothLead(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		old := a.stored
		w.growTo(5)
		newest, fifth := w.hosts[3], w.hosts[4]
		w.powerCut()
		a.stored, b.stored, c.stored, fifth.stored = old, consensus.Stored{}, consensus.Stored{}, consensus.Stored{}
		a.config.Replicas = 5 // so it greets them all
		w.run(2 * time.Second)
		w.linked = func(from, to *host) bool { return from != newest || to != a }
		w.route = func(m consensus.Message) []time.Duration {
			if m.Invites() && !among(m, a, b) && !among(m, newest, c, fifth) {
				return nil
			}
			return []time.Duration{30 * ms} // so that both act on the word before either hears of the other's lineage
		}
		w.beginAftermath()
		w.startAll()
		w.expectNoCommit(3 * time.Second)
		c.acceptLoss()
		w.run(5 * time.Second)
		if a.run.Status().Leading || newest.run.Status().Leading {
			w.failf("one leads, though not all its voters have joined it")
		}
		w.linked, w.route = nil, healthy
		a.restartWith(consensus.Stored{})
		w.progress(5 * time.Second)
	})
}

// Its log says that the others are all the members, and they are all empty and ready to create a cluster.
func TestARemovedFounderWithItsDiskKeepsTheOthersFromCreatingACluster(t *testing.T) {
	w := newCluster(t, 1, 5)
	_, others := w.roles()
	removed := others[0]
	if err := w.retire(removed); err != nil {
		w.failf("%v", err)
	}
	w.await("its removal", 2*time.Second, func() bool { return w.roleOf(removed) == consensus.Outside })
	w.run(time.Second)
	disk := removed.stored
	w.powerCut()
	for _, h := range w.hosts {
		h.stored = consensus.Stored{}
	}
	removed.stored = disk
	w.run(2 * time.Second)
	w.beginAftermath()
	w.startAll()
	w.expectNoCommit(3 * time.Second)
}

func TestAnOldLogAcceptsNoLossWhileAPeerMissesALaterMember(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		w.growTo(4)
		w.run(time.Second)
		old := a.stored
		w.growTo(5)
		fourth, newest := w.hosts[3], w.hosts[4]
		w.powerCut()
		a.stored, b.stored, c.stored, fourth.stored = old, consensus.Stored{}, consensus.Stored{}, consensus.Stored{}
		w.run(2 * time.Second)
		w.beginAftermath()
		fourth.start()
		newest.start()
		w.run(2 * time.Second)
		w.linked = func(from, to *host) bool { return from != newest && to != newest }
		w.run(2 * time.Second)
		a.config.Acceptance = consensus.Acceptance{Given: true, Terms: lossTerms}
		for _, h := range []*host{a, b, c} {
			h.config.Create = 0
			h.start()
		}
		w.run(8 * time.Second)
		w.linked = nil
		w.progress(5 * time.Second)
	})
}

func TestMarksThatAreCopiedBackLoseNoDisk(t *testing.T) {
	eachSize(t, func(w *world) {
		old := map[*host]uint64{}
		for _, h := range w.hosts {
			old[h] = h.mark
		}
		for range 2 {
			w.progress(time.Second)
			w.run(time.Second)
			w.powerCut()
			for h, mark := range old {
				h.mark = mark
			}
			w.startAll()
			w.progress(3 * time.Second)
		}
	})
}

// leaveOnlyAFifthWhole adds two replicas and cuts the power. A gets a disk that knows only four, and all but the fifth get empty ones. It starts the added two.
func (w *world) leaveOnlyAFifthWhole(a, b, c *host) *host {
	w.growTo(4)
	old := a.stored
	w.growTo(5)
	fourth, fifth := w.hosts[3], w.hosts[4]
	w.powerCut()
	a.stored, b.stored, c.stored, fourth.stored = old, consensus.Stored{}, consensus.Stored{}, consensus.Stored{}
	w.run(2 * time.Second)
	fourth.start()
	fifth.start()
	w.run(3 * time.Second)
	w.forgetWhatIsLost()
	return fifth
}

func TestAnOldLogAcceptsNoLossJustAfterALaterMemberFellSilent(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		fifth := w.leaveOnlyAFifthWhole(a, b, c)
		fifth.pausedUntil = w.now.Add(5 * time.Second)
		w.run(10 * ms)
		b.start()
		c.start()
		a.acceptLoss()
		w.progress(10 * time.Second)
	})
}

// All three have disks from before the fourth was added. A has the longest of those and cannot hear the fourth, so it accepts the loss without it.
func TestAReplicaThatHearsALaterMemberJoinsNoSuccessionWithoutIt(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		oldB, oldC := b.stored, c.stored
		w.settle()
		old := a.stored
		w.growTo(4)
		w.settle()
		newest := w.hosts[3]
		w.powerCut()
		a.stored, b.stored, c.stored = old, oldB, oldC
		w.run(2 * time.Second)
		w.linked = func(from, to *host) bool { return from != a && to != a || from != newest && to != newest }
		w.beginAftermath()
		w.startAll()
		w.expectNoCommit(3 * time.Second)
		a.acceptLoss()
		w.expectNoCommit(5 * time.Second)
	})
}

// The fifth accepts the loss as soon as it wakes. A hears that the others have joined it before it hears the fifth itself.
func TestAnOldLogAcceptsNoLossOnceItsPeersHaveJoinedALaterMember(t *testing.T) {
	eachOfThree(t, func(w *world, a, b, c *host) {
		fifth := w.leaveOnlyAFifthWhole(a, b, c)
		w.linked = func(from, to *host) bool { return from != fifth && to != fifth }
		b.start()
		c.start()
		a.config.Replicas = len(w.hosts)
		a.acceptLoss()
		w.run(3 * time.Second)
		w.linked = func(from, to *host) bool { return from != fifth || to != a }
		w.run(500 * ms)
		w.linked = nil
		w.settle()
	})
}
