package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"wattlease/internal/root/consensus"
)

// eachSize runs a script on a few seeds, with 3 replicas and with 5.
func eachSize(t *testing.T, script func(w *world)) {
	t.Parallel()
	for seed := range uint64(10) {
		w := newCluster(t, seed, 3+2*int(seed%2))
		w.run(3 * time.Second)
		script(w)
	}
}

// only returns a route that loses all but the messages that pass.
func only(pass func(consensus.Message) bool) func(consensus.Message) []time.Duration {
	return func(m consensus.Message) []time.Duration {
		if pass(m) {
			return healthy(m)
		}
		return nil
	}
}

func among(m consensus.Message, hosts ...*host) bool {
	has := func(id int) bool { return slices.ContainsFunc(hosts, func(h *host) bool { return h.config.ID == id }) }
	return has(m.From) && has(m.To)
}

func is(m consensus.Message, kind string) bool { return strings.Contains(m.String(), " "+kind+" ") }

func (w *world) expectNoCommit(d time.Duration) {
	w.t.Helper()
	w.run(50 * ms) // for what is under way
	newest := w.newest
	if w.runUntil(d, func() bool { return w.newest != newest }) {
		w.failf("a change was committed")
	}
}

// commitAmong cuts off all other hosts, and waits for changes that they will lack.
func (w *world) commitAmong(hosts ...*host) {
	w.t.Helper()
	w.route = only(func(m consensus.Message) bool { return among(m, hosts...) })
	w.progress(2 * time.Second)
	w.progress(time.Second)
}

// overhearHello runs a healthy network for a while, and returns the last hello between two hosts.
func (w *world) overhearHello(from, to *host) (hello consensus.Message) {
	w.route = only(func(m consensus.Message) bool {
		if is(m, "hello") && m.From == from.config.ID && m.To == to.config.ID {
			hello = m
		}
		return true
	})
	w.run(300 * ms)
	return hello
}

func (w *world) expectWaiting(h *host, text string) {
	w.t.Helper()
	if waiting := h.run.Status().Waiting; !strings.Contains(waiting, text) {
		w.failf("replica %d says %q, not %q", h.config.ID, waiting, text)
	}
}

func TestLeaderIsReplaced(t *testing.T) {
	faults := map[string]struct {
		within time.Duration
		strike func(*world, *host)
	}{
		"killed":        {600 * ms, func(_ *world, h *host) { h.crash() }},
		"resigns":       {60 * ms, func(_ *world, h *host) { h.run.input(h.run.Resign) }},
		"stopped clock": {600 * ms, func(_ *world, h *host) { h.stopClock(time.Hour) }},
		"stalled disk":  {1200 * ms, func(w *world, h *host) { h.stalledUntil = w.now.Add(time.Hour) }},
		"mute": {600 * ms, func(w *world, h *host) {
			w.route = only(func(m consensus.Message) bool { return m.From != h.config.ID })
		}},
		"deaf": {1000 * ms, func(w *world, h *host) {
			w.route = only(func(m consensus.Message) bool { return m.To != h.config.ID })
		}},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			eachSize(t, func(w *world) {
				old, _ := w.roles()
				fault.strike(w, old)
				w.await("successor", fault.within, func() bool { leader, _ := w.roles(); return leader != nil && leader != old })
				w.expectOneLeadership(5 * time.Second)
			})
		})
	}
}

func TestABusyLeaderStaysAndIsReplacedOnceItsKeepalivesEnd(t *testing.T) {
	eachSize(t, func(w *world) {
		old, _ := w.roles()
		old.pausedUntil = w.now.Add(time.Hour)
		replaced := func() bool { leader, _ := w.roles(); return leader != nil && leader != old }
		for range 64 {
			old.run.StillBusy(old.clock())
			if w.runUntil(25*ms, replaced) {
				w.failf("the busy leader was replaced")
			}
		}
		w.await("successor", 600*ms, replaced)
	})
}

// A lossy leader has the longest log and may lose its call to campaign. It must not then elect itself.
func TestLeaderThatYieldsIsReplacedThoughItsCallIsLost(t *testing.T) {
	eachSize(t, func(w *world) {
		old, others := w.roles()
		w.route = only(func(m consensus.Message) bool { return !is(m, "MsgTimeoutNow") })
		for _, h := range others {
			h.run.Stand(consensus.Standing{Favour: 1})
		}
		w.await("hand-over", time.Second, func() bool { return !old.run.Status().Leading })
		w.await("leader", time.Second, func() bool { leader, _ := w.roles(); return leader != nil })
		if leader, _ := w.roles(); leader == old {
			w.failf("the leader that yielded was elected again")
		}
	})
}

// Lost heartbeats look like stalls, so the followers are patient with such a leader, and only its call is quick.
func TestALossyLeaderRepeatsItsCallToCampaign(t *testing.T) {
	eachSize(t, func(w *world) {
		old, _ := w.roles()
		w.route = only(func(m consensus.Message) bool { return !is(m, "MsgHeartbeat") })
		w.run(90 * ms)
		w.route = healthy
		w.run(50 * ms)
		w.route = only(func(m consensus.Message) bool { return !is(m, "MsgTimeoutNow") })
		old.run.input(old.run.Resign)
		w.run(50 * ms)
		w.route = healthy
		w.await("successor", 60*ms, func() bool { leader, _ := w.roles(); return leader != nil && leader != old })
	})
}

func (w *world) expectOneLeadership(d time.Duration) {
	w.t.Helper()
	leaderships := len(w.leaderships)
	w.run(d)
	if w.progress(2 * time.Second); len(w.leaderships) != leaderships {
		w.failf("the leader changed %d times", len(w.leaderships)-leaderships)
	}
}

func TestFollowerThatCannotHearDeposesNoOne(t *testing.T) {
	eachSize(t, func(w *world) {
		_, others := w.roles()
		w.route = only(func(m consensus.Message) bool { return m.To != others[0].config.ID })
		w.expectOneLeadership(5 * time.Second)
		w.route = healthy
		w.expectOneLeadership(time.Second)
	})
}

// A busy machine holds up all its processes. That is not the leader's silence.
func TestPauseOfAllCausesNoElection(t *testing.T) {
	eachSize(t, func(w *world) {
		for range 5 {
			for _, h := range w.hosts {
				h.pausedUntil = w.now.Add(time.Second + time.Duration(w.rand.IntN(50))*ms)
			}
			w.expectOneLeadership(1200 * ms)
		}
	})
}

func TestReplicasThatAreShortOfCPUBearWithTheirLeader(t *testing.T) {
	eachSize(t, func(w *world) {
		old, _ := w.roles()
		replaced := func() bool { leader, _ := w.roles(); return leader != nil && leader != old }
		starve := func(length time.Duration) bool {
			for range length / (25 * ms) {
				for _, h := range w.hosts {
					h.pausedUntil = max(h.pausedUntil, w.now.Add(time.Duration(w.rand.IntN(24))*ms))
				}
				if w.runUntil(25*ms, replaced) {
					return true
				}
			}
			return false
		}
		starve(3 * time.Second)
		if old.pausedUntil = w.now.Add(450 * ms); starve(time.Second) {
			w.failf("the leader was replaced for one stall")
		}
		if old.pausedUntil = w.now.Add(time.Hour); !starve(1800 * ms) {
			w.failf("the hung leader was not replaced")
		}
	})
}

func TestStalledMajorityCommitsNothingButStillConfirms(t *testing.T) {
	eachSize(t, func(w *world) {
		for _, h := range w.hosts[:len(w.hosts)/2+1] {
			h.stalledUntil = w.now.Add(4 * time.Second)
		}
		w.expectNoCommit(3 * time.Second)
		leader, _ := w.roles()
		if status := leader.run.Status(); status.CanCommit() || !status.Replicas[0].Stalled {
			w.failf("the leader does not show the stalled disks: %+v", status)
		}
		confirmed := w.confirmed
		w.await("barrier", 100*ms, func() bool { return w.confirmed > confirmed })
		w.settle()
	})
}

func TestElectionOnSlowDisks(t *testing.T) {
	eachSize(t, func(w *world) {
		for _, h := range w.hosts {
			h.syncTakes = 500 * ms
		}
		leader, _ := w.roles()
		leader.crash()
		w.run(ms)
		w.progress(8 * time.Second)
		w.expectOneLeadership(10 * time.Second)
	})
}

func TestLogStaysShort(t *testing.T) {
	w := newCluster(t, 1, 3)
	w.runUntil(time.Minute, func() bool {
		if n := len(w.hosts[0].stored.Entries); n > 60 {
			w.failf("the disk holds %d entries", n)
		}
		return false
	})
	if len(w.states) < 1000 {
		w.failf("only %d changes were made", len(w.states))
	}
}

func TestConfigIsChecked(t *testing.T) {
	for want, config := range map[string]consensus.Config{
		"at most 7":          {ID: 1, Replicas: 8},
		"no root 4":          {ID: 4, Replicas: 3},
		"no root 0":          {ID: 1, Replicas: 3, Without: []int{0}},
		"without itself":     {ID: 1, Replicas: 3, Without: []int{1}},
		"without a majority": {ID: 1, Replicas: 3, Without: []int{2, 3}},
	} {
		config.Rand = newWorld(t, 1, 3).rand
		if _, err := consensus.New(config, consensus.Stored{}, nil, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", config, err, want)
		}
	}
}

// BenchmarkFailover reports simulated time from a leader's death to the next Lead.
func BenchmarkFailover(b *testing.B) {
	var took []time.Duration
	for seed := uint64(0); b.Loop(); seed++ {
		w := newCluster(b, seed, 5)
		w.run(3*time.Second + time.Duration(w.rand.Int64N(int64(20*ms))))
		old, _ := w.roles()
		old.crash()
		took = append(took, w.await("leader", 5*time.Second, func() bool { leader, _ := w.roles(); return leader != nil }))
	}
	slices.Sort(took)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p90-ms": 0.9, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(float64(took[int(share*float64(len(took)-1))]/ms), name)
	}
}

func TestNewLeaderShowsTheDeadOneAsMissing(t *testing.T) {
	eachSize(t, func(w *world) {
		dead, others := w.roles()
		dead.crash()
		var status consensus.Status
		w.await("a new leader", 3*time.Second, func() bool {
			return slices.ContainsFunc(others, func(h *host) bool { status = h.run.Status(); return status.Leading })
		})
		if phase := status.Replicas[dead.config.ID-1].Phase; phase != consensus.Missing {
			w.failf("the dead leader is shown as %v", phase)
		}
	})
}

func TestReplicaThatHungUpIsMissingUntilHeardAgain(t *testing.T) {
	eachSize(t, func(w *world) {
		leader, others := w.roles()
		id := others[0].config.ID
		phase := func() consensus.Phase { return leader.run.Status().Replicas[id-1].Phase }
		if leader.run.HungUp(id); phase() != consensus.Missing {
			w.failf("it is shown as %v", phase())
		}
		w.await("its return", 200*ms, func() bool { return phase() == consensus.Trusted })
	})
}
