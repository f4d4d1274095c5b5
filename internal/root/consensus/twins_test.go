package consensus_test

import (
	"slices"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// startTwin starts an empty host with the id of another.
func (w *world) startTwin(of *host) *host {
	w.twin = &host{world: w, syncTakes: ms, config: of.config}
	w.twin.start()
	return w.twin
}

// divide puts some hosts in one room, and the rest in another.
func (w *world) divide(room ...*host) {
	w.linked = func(from, to *host) bool { return slices.Contains(room, from) == slices.Contains(room, to) }
}

// A host is cut off, and an operator takes it for dead and replaces it. Then it finds itself in one room with
// a minority, while its replacement is in the other. Each room would have a majority, and the judge fails that.
func TestReplicaThatWasReplacedMakesNoMajority(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world, old *host){
		"at once": func(*world, *host) {},
		"after all others have restarted": func(w *world, old *host) {
			for _, h := range append(slices.Clone(w.hosts), w.twin) {
				if h != old {
					h.crash()
					w.after(100*ms, h.start)
				}
			}
			w.progress(2 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachSize(t, func(w *world) {
				old := w.hosts[w.rand.IntN(len(w.hosts))]
				for range 3 { // so that its run is not the first
					old.restart()
					w.settle()
				}
				w.divide(old)
				twin := w.startTwin(old)
				w.await("the replacement", 3*time.Second, func() bool { return twin.phase() == consensus.Trusted })
				meanwhile(w, old)

				others := slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h == old })
				w.divide(append(others[:len(others)/2], old)...)
				w.run(5 * time.Second)
				w.progress(time.Second)

				twin.crash()
				w.linked = nil
				w.settle()
			})
		})
	}
}

// Only the leader hears the replacement, so a follower still talks to the old host.
func TestReplacementIsAdmittedOnlyOnceAMajorityKnowsOfIt(t *testing.T) {
	for seed := range uint64(10) {
		w := newCluster(t, seed, 3)
		leader, others := w.roles()
		follower, old := others[0], others[1]
		w.route = only(func(m consensus.Message) bool { return !is(m, "hello") || !among(m, leader, follower) })
		w.linked = func(from, to *host) bool {
			return from != old && to != old && (from == leader || to == leader)
		}
		twin := w.startTwin(old)
		w.run(2 * time.Second)
		w.divide(leader, twin)
		w.run(3 * time.Second)
		w.progress(time.Second)
	}
}

func TestTwinsThatAreBothHeardAreNamed(t *testing.T) {
	eachSize(t, func(w *world) {
		_, others := w.roles()
		twin := w.startTwin(others[0])
		w.expectOneLeadership(3 * time.Second)
		w.await("a warning", time.Second, func() bool { return others[0].run.Status().Waiting != "" })
		w.expectWaiting(others[0], "another process")
		twin.crash()
		w.settle()
	})
}

// One host has a twin throughout. Each of the other hosts reaches one of the two, or both, and that keeps changing.
func TestSeedsWithTwoMachinesUnderOneID(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) *world { return newStorm(t, seed).blowWithTwins() })
}

func (s *storm) blowWithTwins() *world {
	s.marks, s.keepsDisks = allMarks, true
	s.startAll()
	s.settle()
	original := s.hosts[s.rand.IntN(len(s.hosts))]
	twin := s.startTwin(original)
	for range 8 {
		hidden := map[*host]*host{original: twin, twin: original}
		for _, h := range s.hosts {
			if h != original {
				hidden[h] = []*host{original, twin, twin, original, nil}[s.rand.IntN(5)]
			}
		}
		if s.linked = func(from, to *host) bool { return hidden[from] != to && hidden[to] != from }; s.chance(0.5) {
			s.divide(append(slices.Clone(s.hosts[:s.rand.IntN(len(s.hosts))]), twin)...)
		}
		s.rage(50)
	}
	twin.crash()
	s.linked = nil
	s.calm()
	s.startAll()
	s.settle()
	return s.world
}
