package consensus_test

import (
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// Roots are killed again and again while a loss is accepted. A slow link leaves them with no log,
// a part of it or all of it. The operator never empties a disk.
func TestALossOutlastsACrashLoop(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		s := newStorm(t, seed)
		s.startAll()
		s.settle()
		s.run(s.upTo(3 * time.Second))
		_, left := s.loseMostDisks(nil)
		s.forgetWhatIsLost()
		appendTakes, survivor, killsSurvivor := s.upTo(100*ms), left[0], seed%4 >= 2
		s.world.route = func(m consensus.Message) []time.Duration {
			if m.Appends() {
				return []time.Duration{appendTakes}
			}
			return healthy(m)
		}
		s.startAll()
		survivor.acceptLoss()
		for range 12 {
			s.run(s.upTo(400 * ms))
			for _, h := range s.hosts {
				if h != survivor && s.chance(0.8) {
					h.crash()
				}
			}
			if killsSurvivor && s.chance(0.3) {
				survivor.acceptLoss()
			}
			s.run(s.upTo(100 * ms))
			s.startAll()
		}
		// The word ends with the run that acted on it, which may be that of a second survivor.
		if s.run(5 * time.Second); len(left) > 1 && s.losses == 0 {
			s.expectWaiting(survivor, "--accept-loss")
			survivor.acceptLoss()
		}
		s.settle()
	}
}

// lossWithOneBehind accepts a loss among five roots without one, whose disk is whole but lacks the last changes.
func lossWithOneBehind(t *testing.T, leave func(behind *host)) (w *world, behind *host) {
	w = newCluster(t, 1, 5)
	holder, others := w.roles()
	behind = others[0]
	w.commitAmong(append(others[1:], holder)...)
	leave(behind)
	holder.crash()
	for _, h := range others[1:] {
		h.crash()
		h.stored = consensus.Stored{}
	}
	w.run(time.Second)
	w.forgetWhatIsLost()
	holder.config.Without = []int{behind.config.ID}
	holder.acceptLoss()
	holder.config.Without = nil
	for _, h := range others[1:] {
		h.start()
	}
	w.progress(5 * time.Second)
	w.route = healthy
	return w, behind
}

func TestADiskThatMissedALossFollowsAsALostOne(t *testing.T) {
	w, behind := lossWithOneBehind(t, (*host).crash)
	behind.stalledUntil = w.now.Add(time.Second)
	behind.start()
	leader, _ := w.roles()
	seen := func() consensus.Member { return leader.run.Status().Replicas[behind.config.ID-1] }
	w.await("its return", 500*ms, func() bool { return seen().Phase >= consensus.Recovering })
	if seen().Disk != consensus.Lost {
		w.failf("its disk counts as %v", seen().Disk)
	}
	w.settle()
}

// For all that it knows, the old cluster goes on and counts on it.
func TestARunThatTakesPartFollowsNoSuccession(t *testing.T) {
	w, behind := lossWithOneBehind(t, func(*host) {})
	w.run(3 * time.Second)
	w.expectWaiting(behind, "another cluster")
	behind.restart()
	w.settle()
}

// Its snapshot is older than the survivor's log, so only its entries show that it has gone further.
func TestALongerLogFollowsNoSuccession(t *testing.T) {
	w := newCluster(t, 1, 3)
	a, others := w.roles()
	b, c := others[0], others[1]
	w.commitAmong(a, b)
	w.powerCut()
	found := a.stored
	a.stored, b.stored, w.route = consensus.Stored{}, consensus.Stored{}, healthy
	w.forgetWhatIsLost()
	c.acceptLoss()
	w.startAll()
	w.settle()

	a.restartWith(found)
	w.run(2 * time.Second)
	w.expectWaiting(a, "another cluster")
}
