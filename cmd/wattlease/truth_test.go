package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"wattlease/internal/base/power"
	"wattlease/internal/config/cluster"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
	"wattlease/internal/root/state"
	"wattlease/internal/testutil/poll"
	"wattlease/internal/testutil/punctual"
)

// These tests hold what operators are told against the devices, read from outside.

func TestSilentNodesAreUnknownAndNotZero(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("job", "start", "stuck", fewNodes))
	s.few.signal(syscall.SIGSTOP)
	defer s.few.signal(syscall.SIGCONT)
	s.awaitStatus("the others have the watts of the silent nodes", func(status api.Status) bool {
		return status.Answering == 80 && status.UnmeasuredW == 16*1200 && status.DrawW > int64(siteCap)*98/100
	})
	var shown, devices int64
	if !punctual.Holds(func() bool {
		shown, devices = s.status().SettingW, int64(sumOfSettings(s.mostDevices, s.fewDevices))
		return max(shown-devices, devices-shown) <= devices/50
	}) {
		t.Errorf("status has settings of %d W, and the devices %d W", shown, devices)
	}
	s.run(0, words("status"), `draw +1[78]\d[.\d]*kW to (19\d|200)[.\d]*kW`, `16 nodes do not answer`)
	eventually(t, "a silent node is listed at its floor, with no draw", func() bool {
		n := ask[[]api.Node](s.site, "node", "list", "n96")[0]
		return n.State == api.NodeSilent && n.SettingW == 1200 && n.DrawW == nil
	})
	s.run(0, words("job", "list"), `stuck +normal +16 +16 +19.2kW +at most 19.2kW`)
	var preview *api.Preview
	if !punctual.Holds(func() bool {
		preview = ask[api.Saved](s.site, "cap", "set", "150kW", "--dry-run").Preview
		return preview.Silent == 16 && preview.DrawBeforeW >= 196_000 && preview.DrawAfterW >= 147_000 && preview.DrawAfterW <= 150_000
	}) {
		t.Errorf("the preview of a cap of 150 kW is %+v", preview)
	}

	s.manager.signal(syscall.SIGKILL)
	s.awaitStatus("nothing is measured, and the floors are counted", func(status api.Status) bool {
		return status.UnmeasuredW == status.DrawW && status.SettingW == 96*1200 && status.DrawW == 96*1200
	})
	s.run(0, words("status"), `draw +unknown.*at most 115.2kW`)
	s.run(0, words("job", "list"), `stuck +normal +16 +16 `)
}

// limitFiles makes a process's writes to files fail beyond that size, as on a full disk.
func (p *program) limitFiles(size uint64) {
	must(0, unix.Prlimit(p.cmd.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

func TestFullDisksAreNamedAndTheLeaderIsNotReady(t *testing.T) {
	s := startRunningSite(t)
	web := &http.Client{Transport: client.NewTransport(must(must(cluster.Load(s.dir)).CA()))}
	defer web.CloseIdleConnections()
	ready := func(leader int) bool {
		response, err := web.Get("https://" + s.addrs[leader] + "/readyz")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	leaderIsReady := func() bool { return ready(s.leader()) }
	eventually(t, "the leader is ready", leaderIsReady)

	// Roots that cannot save a vote elect nobody. So if a stall unseats the leader, the disks are freed and filled anew.
	limit := 150 * power.Kilowatt
	eventually(t, "a leader names both disks", func() (named bool) {
		leader := s.leader()
		for _, root := range slices.Delete(slices.Clone(s.roots), leader, leader+1) {
			root.limitFiles(0)
			defer root.limitFiles(unix.RLIM_INFINITY)
		}
		limit--
		s.start("cap", "set", limit.String())
		eventually(t, "the leader warns, or is unseated", func() bool {
			status := s.start("status", "--timeout", "3s")
			unseated, out := status.exitCode() != 0, status.String()
			named = strings.Contains(out, "[cannot_save]") && strings.Contains(out, "[root_disk_stalled]") && strings.Count(out, "is full or has stalled") == 2
			return named || unseated
		})
		if named && ready(leader) {
			t.Error("the leader is ready, and can save nothing")
		}
		return named
	})

	s.awaitNoWarning()
	eventually(t, "the leader is ready again", leaderIsReady)
}

func TestJobListShowsAnEnforcedLowering(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("job", "start", "all", "n[01-96]"))
	for _, limit := range []int64{150_000, 120_000} {
		s.run(0, words("job", "list"))
		s.run(0, words("cap", "set", power.Watts(limit).String()), "enforced after")
		if job := ask[api.Jobs](s.site, "job", "list").Jobs[0]; job.SettingW > limit {
			t.Errorf("under an enforced cap of %d W, the job is listed with %d W", limit, job.SettingW)
		}
	}
}

func TestALoweringThatWasReplacedIsNotCalledEnforced(t *testing.T) {
	s := startRunningSite(t)
	c := s.client()
	defer c.Close()
	s.holdTheFew() // so the lowering waits however long the raise takes to come
	lowering := s.start("cap", "set", "120kW")
	revision := lowering.await(`saved at revision (\d+)`)[1]
	raise := must(c.SetCap(t.Context(), api.SetCap{CapW: 200_000}))
	if out := lowering.finish(7); strings.Contains(out, "enforced") || !strings.Contains(out, fmt.Sprint("replaced by revision ", raise.Revision)) {
		t.Errorf("the lowering printed:\n%s", out)
	}
	s.run(0, words("history"), revision+` .* replaced +set the cap to 120kW`, `saved +set the cap to 200kW`)
	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	eventually(t, "the raise is enforced", func() bool { return s.progress(raise.Revision).Enforced })
}

// holdTheFew has their devices ignore all grants, and returns once the roots have saved that of each. A warning
// does not show so much: it also names the nodes that only their manager knows of, which silence would hide again.
func (s *runningSite) holdTheFew() {
	start(s.t, "device", "hold", fewNodes, "3.1kW", "--devices", s.fewDevices).finish(0)
	s.awaitWarning("devices_departing", fewNodes)
	eventually(s.t, "a cap waits for those nodes alone", func() bool {
		same := ask[api.Progress](s.site, "cap", "set", siteCap.String(), "--no-wait")
		return s.progress(same.Revision).WaitingFor == fewNodes
	})
}

func TestAChangeThatWasReplacedAfterItLeftTheHistoryIsNotCalledEnforced(t *testing.T) {
	s := startRunningSite(t)
	s.few.signal(syscall.SIGSTOP) // so that their floors cannot change
	defer s.few.signal(syscall.SIGCONT)
	first := s.start("floor", "set", fewNodes, "1.3kW", "--wait", "10m")
	first.await(`saved at revision`)

	c := s.client()
	defer c.Close()
	const senders = 100
	var sent sync.WaitGroup
	for range senders {
		sent.Go(func() {
			for range state.MaxHistory / senders {
				var err error
				poll.Until(func() bool { // a root turns down a request whose body stalls
					_, err = c.EndJob(t.Context(), api.EndJob{Change: api.Change{Reason: "filler"}, ID: "none"})
					return err == nil
				})
				must(0, err)
			}
		})
	}
	sent.Wait()

	s.run(0, words("floor", "set", fewNodes, "1.4kW", "--no-wait"))
	if out := first.finish(8); strings.Contains(out, "enforced after") || !strings.Contains(out, "no longer kept") {
		t.Errorf("the first change printed:\n%s", out)
	}
}

// expectToWaitFor makes a change that must name those nodes, and still be waiting 2 s later.
func (s *site) expectToWaitFor(nodes string, args ...string) {
	s.t.Helper()
	change := s.start(append(args, "--wait", "10m")...)
	change.await("waiting for " + regexp.QuoteMeta(nodes))
	time.Sleep(2 * time.Second)
	change.signal(syscall.SIGINT)
	change.finish(5)
}

func TestAFloorNamesTheNodesThatItWaitsFor(t *testing.T) {
	t.Parallel()
	s := newSite(t, "n[01-64]", "160kW")
	s.createRoots()
	s.expectToWaitFor("n[01-04]", "floor", "set", "n[01-04]", "1.5kW")
}

func TestDevicesHeldFromOutsideAreShownAndNamed(t *testing.T) {
	s := startRunningSite(t)
	start(t, "device", "hold", fewNodes, "3.1kW", "--devices", s.fewDevices).finish(0)
	s.awaitWarning("devices_departing", fewNodes)
	s.awaitStatus("status shows what the devices draw", func(status api.Status) bool {
		devices := int64(sumOfSettings(s.mostDevices, s.fewDevices)) // every node draws all of its setting
		return max(status.DrawW-devices, devices-status.DrawW) < devices/200 && status.EnforcedW >= devices
	})
	s.run(0, words("status"), "NOT in force")
	s.run(0, words("why", "n81"), "does not follow its grants") // so the readings that the list needs have come
	s.run(0, words("node", "list", "--state", "departing"), `n81 +e001 +departing +1.2kW +\S+ +3.1kW`)
	s.expectToWaitFor(fewNodes, "cap", "set", "180kW")
	s.run(0, words("cap"), "180kW saved, but NOT in force")
	s.expectToWaitFor(fewNodes, "circuit", "add", "rack", fewNodes, "30kW")

	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	s.awaitNoWarning()
	s.run(0, words("status"), "180kW, enforced")
}

func TestHeldDevicesAreRememberedThroughSilenceAndAnElection(t *testing.T) {
	s := startRunningSite(t)
	s.holdTheFew()
	revision := ask[api.Progress](s.site, "cap", "set", "180kW", "--no-wait").Revision

	s.few.signal(syscall.SIGSTOP)
	defer s.few.signal(syscall.SIGCONT)
	s.awaitStatus("the others have what the silent nodes leave at their highest settings", func(status api.Status) bool {
		const left = 180_000 - 16*(3100-1200)
		return status.Answering == 80 && status.SettingW > left-5000 && status.SettingW <= left
	})
	s.run(0, words("status"), "NOT in force")
	s.killRoots(s.leader())
	if progress := s.progress(revision); progress.Enforced {
		t.Errorf("a new leader says %+v", progress)
	}
	s.awaitWarning("devices_departing", fewNodes)

	s.few.signal(syscall.SIGCONT)
	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	s.awaitStatus("the cap is enforced", func(api.Status) bool { return s.progress(revision).Enforced })
}

func TestARecoverySaysWhatItWaitsFor(t *testing.T) {
	s := startRunningSite(t)
	backup := filepath.Join(t.TempDir(), "backup")
	s.run(0, words("backup", backup))
	s.run(0, words("floor", "set", fewNodes, "3kW"))
	lost := ask[api.Progress](s.site, "cap", "set", "150kW").Revision
	s.few.signal(syscall.SIGKILL)
	s.restore(backup)
	s.awaitWarning("hold_off", "")
	s.awaitWarning("floors_assumed", fewNodes)
	s.awaitStatus("the silent nodes count at their highest setting", func(status api.Status) bool { return status.UnmeasuredW == 16*3100 })
	s.run(0, words("status"), "cap +none named", `last one known was 200kW \[cap_unnamed\]`)
	s.run(0, words("node", "list", "n96"), `silent +1.2kW +3.1kW +\?`)
	s.run(0, words("why", "n01"), "after a recovery")
	s.run(1, words("cap", "raise", "150kW"), "no cap has been named")
	s.run(0, words("history"), "the cluster +saved +recover from lost data")

	c := s.client()
	defer c.Close()
	if progress := must(c.Progress(t.Context(), lost, 0)); progress.Enforced || !progress.Lost {
		t.Errorf("of a lost change the roots say %+v", progress)
	}
}
