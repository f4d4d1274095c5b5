package consensus_test

import (
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// restartProcess keeps the machine's memory, which every other restart loses.
func (h *host) restartProcess() {
	h.crash()
	h.resume()
}

func TestRestartedProcessesGoOnWhileAMinorityIsDead(t *testing.T) {
	eachSize(t, func(w *world) {
		order := w.rand.Perm(len(w.hosts))
		dead, live := order[:len(order)/2], order[len(order)/2:]
		for _, i := range dead {
			w.hosts[i].crash()
		}
		for _, i := range live {
			w.run(5 * time.Second)
			w.hosts[i].restartProcess()
			w.progress(600 * ms)
			w.settle()
		}
		for _, i := range live {
			w.hosts[i].restartProcess()
		}
		w.settle()
	})
}

func TestAResumedRunIsTrustedOnlyOnceItHasWhatItMissed(t *testing.T) {
	eachSize(t, func(w *world) {
		_, others := w.roles()
		h := others[0]
		h.crash()
		w.run(time.Second)
		missed := w.newest
		h.resume()
		w.route = only(func(m consensus.Message) bool { return m.To != h.config.ID || !m.Appends() })
		w.run(time.Second)
		w.route = healthy
		w.await("trust", time.Second, func() bool { return h.phase() == consensus.Trusted })
		if h.run.index < missed {
			w.failf("it is trusted at %d, before %d", h.run.index, missed)
		}
	})
}

// A and B commit a change while C is down. A dies, and B's process restarts on an old copy that no mark exposes.
func TestATicketAdmitsNoOldCopy(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.dropMarks()
	a, others := w.roles()
	b, c := others[0], others[1]
	c.crash()
	old := b.stored
	w.commitAmong(a, b)
	w.powerCut()
	b.stored, w.route = old, healthy
	b.resume()
	c.resume()
	w.expectNoCommit(3 * time.Second)
	a.resume()
	w.settle()
}

// A and B commit a change while C is down. B's machine is rolled back, and all compare their logs.
// Before B has caught up, A dies and the processes of B and C restart.
func TestATicketKeepsTheBar(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, b, c, _ := w.rollBack(never)
	w.route = only(func(m consensus.Message) bool { return is(m, "hello") })
	w.powerCut()
	w.startAll()
	w.run(time.Second)
	w.powerCut()
	w.run(time.Second)
	w.route = healthy
	b.resume()
	c.resume()
	w.expectNoCommit(3 * time.Second)
	a.resume()
	w.settle()
}

// A host is replaced while it is cut off, and only the leader is left to tell it so.
func TestATicketDoesNotTakeAnIDBack(t *testing.T) {
	for seed := range uint64(10) {
		w := newCluster(t, seed, 3)
		leader, others := w.roles()
		follower, old := others[0], others[1]
		old.crash()
		twin := w.startTwin(old)
		w.await("the replacement", 3*time.Second, func() bool { return twin.phase() == consensus.Trusted })
		w.divide(leader, twin)
		w.progress(time.Second)
		for range 3 {
			old.restartProcess()
			follower.restartProcess()
			w.run(2 * time.Second) // the judge fails two leaders that both commit
		}
	}
}

// Neither is on the disk, which has stalled.
func TestATicketHasTheTermAndTheRunsThatWereReported(t *testing.T) {
	w := newCluster(t, 1, 5)
	leader, others := w.roles()
	h := others[0]
	h.stalledUntil = w.now.Add(time.Hour)
	w.run(200 * ms)
	leader.restart()
	w.run(2 * time.Second)
	term := h.run.Status().Term
	w.route = only(func(consensus.Message) bool { return false })
	w.run(10 * ms)
	h.restartProcess()
	w.run(10 * ms)
	id := leader.config.ID - 1
	if got := h.run.Status().Term; got != term || term == h.stored.Term || h.ticket.Runs[id] != leader.ticket.Runs[id] {
		w.failf("it resumed in term %d of %d, with the runs %v of %v", got, term, h.ticket.Runs, leader.ticket.Runs)
	}
}

func TestSeedsWithProcessesRestarted(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *world {
		s := newStorm(t, seed)
		if s.resumes = s.oneOf(0.5, 0.9, 1); seed%3 == 0 {
			s.marks, s.rollsBack = allMarks, true
		}
		if seed%5 == 0 {
			return s.blowWithTwins()
		}
		return s.blow()
	})
}
