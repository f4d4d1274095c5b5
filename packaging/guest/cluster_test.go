//go:build guest

package guest_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// The steps are those of docs/real-nodes.md.
func TestSiteGoesFromWatchingToEnforcing(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		s := bootSite(t, m, "watch")
		await(t, "the guest has answered for a while", func() bool { return s.status().Watching.OverS > 10 })
		s.operate("job", "start", "j", "n1")
		before := s.status().Watching
		await(t, "10 s more are watched", func() bool { return s.status().Watching.Seconds > before.Seconds+10 })
		status, job := s.status(), read[api.JobReport](s, "job", "show", "j")
		seconds := status.Watching.Seconds - before.Seconds
		withheld, share := float64(status.Watching.WithheldJ-before.WithheldJ)/seconds, (m.floor+m.max)/2
		t.Logf("%.0f W would be withheld, and the job is billed for %d W\n%s", withheld, *job.MeanDrawW, s.operate("status"))
		if !near(withheld, m.demand-share) || !near(float64(*job.MeanDrawW), m.demand-m.rest) || status.Watching.OverS-before.OverS < 0.9*seconds {
			t.Errorf("the guest draws %v, and its share is %v", m.demand, share)
		}
		expect(t, s.operate("cap", "set", (s.cap-10).String()), "only watched")
		refusal, _ := s.attempt("node", "set", "n1", "--mode", "enforce")
		if expect(t, refusal, "nothing would hold"); status.Standing != api.Watched || len(s.limits()) > 1 {
			t.Fatalf("the cap is %s, and the limits were %v", status.Standing, s.limits())
		}

		s.run(m.options("enforce") + "systemctl restart wattlease-guard")
		s.awaitShare()
		expect(t, s.operate("node", "set", "n1", "--mode", "enforce"), "enforced after")
		lower := s.cap - (m.max-m.floor)/2
		if expect(t, s.operate("cap", "set", lower.String()), "enforced after"); s.limitNow()+s.neighbour() > lower {
			t.Errorf("%v and %v are enforced under %v", s.limitNow(), s.neighbour(), lower)
		}

		s.run(m.options("watch") + "systemctl stop wattlease-guard; wattlease-guard restore; systemctl start wattlease-guard")
		await(t, "the neighbour makes room for a guard that was started wrongly", func() bool {
			return s.status().Standing == api.Disobeyed && s.neighbour() == neighbourFloor
		})
	})
}

func near(got float64, want power.Watts) bool { return math.Abs(got/float64(want)-1) < 0.1 }

func TestSiteNodeFallsWhenItsAgentFails(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		s := bootSite(t, m, "enforce")
		s.run(writeFile("/run/systemd/system/wattlease-node.service.d/test.conf", "[Service]\nRestart=no") + "systemctl daemon-reload")
		for _, fault := range []struct{ do, undo string }{
			{"systemctl kill -s STOP wattlease-node", "systemctl kill -s CONT wattlease-node"},
			{"systemctl kill -s KILL wattlease-node", "systemctl start wattlease-node"},
			{"ip route del 127.0.0.2", connect},
		} {
			s.awaitShare()
			began := s.runAt(fault.do + "; sleep 5")
			if s.highest(began+cutoff, forever) > m.floor || s.highest(began, began) == m.floor {
				t.Errorf("%s at %v: the limits were %v", fault.do, began, s.limits())
			}
			t.Logf("%s: the floor came after %v", fault.do, s.lastChange()-began)
			s.run(fault.undo)
		}
		s.awaitShare()
	})
}

// demandWattsHeld watches the neighbour for long enough that a lease with no hold would have been reused twice over.
func (s *site) demandWattsHeld() {
	s.t.Helper()
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if guest := s.limitNow(); guest == s.floor || guest+s.neighbour() > s.cap {
			s.t.Fatalf("the guest has %v and its neighbour %v, under %v", guest, s.neighbour(), s.cap)
		}
	}
}

func TestSiteHoldsTheWattsOfAHungNodeUntilItReboots(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		s := bootSite(t, m, "enforce")
		s.awaitShare()
		s.run("systemctl kill -s STOP wattlease-guard")
		s.demandWattsHeld()
		s.run("systemctl kill -s KILL wattlease-guard; sleep 2")

		s.awaitShare()
		s.send("echo c >/proc/sysrq-trigger")
		s.awaitLine("Kernel panic")
		s.demandWattsHeld()
		expect(t, s.operate("status"), "silent_nodes_hold")

		s.reset()
		if works := s.awaitLine("test: takes work"); slices.Min(s.during(0, works)) > m.floor || s.highest(works, forever) >= m.max { // Its first lease may come sooner still.
			t.Errorf("it took work at %v, and the limits were %v", works, s.limits())
		}
		s.awaitShare()
	})
}

func TestSiteEnforcesNoCutThatTheHardwareRefuses(t *testing.T) {
	onEachModel(t, func(t *testing.T, m model) {
		s := bootSite(t, m, "enforce")
		s.awaitShare()
		s.run(breakHardware(map[string]string{meter.name: "failing", rapl.name: "locked"}[m.name]))
		output, _ := s.attempt("cap", "set", (neighbourFloor + m.floor + 10).String(), "--wait", "15s")
		expect(t, output, "not enforced yet")
		expect(t, output, "waiting for n1")
	})
}
