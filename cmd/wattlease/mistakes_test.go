package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware"
	"wattlease/internal/operator/api"
)

// These tests make operators' mistakes on real processes, and read the devices from outside.

func TestNoCapPassesTheFeed(t *testing.T) {
	s := startRunningSite(t)
	stop := s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.run(1, words("cap", "set", "2MW"), "feed", "200kW")
	s.run(1, words("cap", "raise", "1W", "--dry-run"), "feed")
	s.run(1, words("feed", "set", "150kW"), "cap")
	operator := filepath.Join(t.TempDir(), "token")
	token := s.start("token", "create", "ana", "--role", "operator").await(`(?m)^(wl_\S+)\n`)[1]
	must(0, os.WriteFile(operator, []byte(token), 0o600))
	s.run(6, words("feed", "set", "2MW", "--token-file", operator), "admin")
	s.run(0, words("feed", "set", "250kW", "--dry-run"), "would set the feed to 250kW")
	s.run(0, words("feed", "set", "250kW", "--reason", "new transformer"))
	s.run(0, words("status"), `cap +200kW, enforced\nfeed +250kW`)
	s.run(0, words("history"), `admin +saved +set the feed to 250kW, because "new transformer"`, `ana +refused +set the feed to 2MW`)
	stop()

	s.run(0, words("cap", "set", "250kW"))
	s.awaitTaken(250*power.Kilowatt, s.mostDevices, s.fewDevices)
}

func TestSilenceFreesNoFloor(t *testing.T) {
	s := startRunningSite(t)
	stop := s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.run(1, words("node", "off", fewNodes), "heard")
	s.run(0, words("node", "remove", fewNodes))
	s.awaitWarning("node_heard_removed", fewNodes)
	s.few.signal(syscall.SIGSTOP)
	time.Sleep(20 * time.Second) // longer than any timeout in the roots
	if floors := s.status().FloorsW; floors != 96*1200 {
		t.Errorf("after a silence the floors are %d W", floors)
	}
	s.run(0, words("node", "list", "--state", "removed"), `n96 +- +removed +1.2kW`)
	stop()

	s.switchOffTheFew()
	s.awaitTaken(siteCap, s.mostDevices)
	s.awaitNoWarning()

	s.startAgents(fewNodes, s.fewDevices)
	s.awaitWarning("node_heard_unknown", fewNodes)
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
}

// switchOffTheFew kills their agents, and says `node off` until the roots no longer hear them.
func (s *runningSite) switchOffTheFew() {
	s.few.signal(syscall.SIGKILL)
	s.few.finish(-1)
	eventually(s.t, "the few may be switched off", func() bool {
		off := s.start("node", "off", fewNodes)
		<-off.ended
		return off.cmd.ProcessState.Success()
	})
}

func TestNodesGoOffForMaintenance(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("floor", "set", fewNodes, "2kW"))
	s.switchOffTheFew()
	s.awaitTaken(siteCap, s.mostDevices)
	s.awaitNoWarning()
	s.run(0, words("status"), `16 off`)
	s.run(0, words("node", "list", "--state", "off"), `n81 +e001 +off +2kW +0W`)
	s.run(0, words("why", "n81"), "node on")

	// The cap no longer fits their floors, and they are powered all the same.
	s.run(0, words("cap", "set", "100kW"))
	s.run(1, words("node", "on", fewNodes), "the lowest cap that would fit is 128kW")
	s.few = s.startAgents(fewNodes, s.fewDevices)
	s.awaitWarning("node_heard_off", fewNodes)
	s.awaitTaken(128*power.Kilowatt, s.mostDevices, s.fewDevices)
	s.awaitWarning("floors_over_cap", "")
	s.run(0, words("status"), `28kW.*\[floors_over_cap\]`)
	s.awaitStatus("the sensors have confirmed the cuts", func(status api.Status) bool { return status.EnforcedW == 128_000 })
	s.run(0, words("status"), `100kW saved, but NOT in force: the nodes may take 128kW, which is 28kW over`)

	s.run(0, words("cap", "set", "200kW"))
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.run(0, words("node", "on", fewNodes, "--dry-run"), "would switch on")
	s.run(0, words("node", "on", fewNodes))
	s.awaitNoWarning()
	eventually(t, "they have more than their floors again", func() bool { return sumOfSettings(s.fewDevices) > 16*2000 })
	s.run(0, words("node", "list", "n81"), `n81 +e001 +\w+ +2kW`)
}

func TestAnOldFloorInADeviceIsReserved(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("floor", "set", fewNodes, "3.1kW"))
	s.switchOffTheFew()
	s.run(0, words("node", "remove", fewNodes))
	s.run(0, words("node", "add", fewNodes, "--no-wait"))

	// With no manager, nothing can lower the floors that the devices have kept.
	s.manager.signal(syscall.SIGKILL)
	s.startAgents(fewNodes, s.fewDevices)
	s.awaitStatus("the devices' floors are reserved", func(status api.Status) bool { return status.FloorsW == 80*1200+16*3100 })
	eventually(t, "the leases have run out", func() bool { return sumOfSettings(s.mostDevices) == 80*1200 })
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.start("manager", "--id", "1", "--listen", "127.0.0.1:0")
	s.awaitStatus("the floors are as registered", func(status api.Status) bool { return status.FloorsW == 96*1200 })
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
}

func TestAnAgentsHigherMinimumIsReserved(t *testing.T) {
	s := startRunningSite(t, "--min", "2.5kW")
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.awaitWarning("hardware_mismatch", fewNodes)
	s.run(0, words("node", "list", "n81"), `1.2kW-3.1kW ideal \(its agent reports 2.5kW-3.1kW ideal\)`)
	s.run(1, words("cap", "set", "120kW"), "the lowest cap that would fit is 136kW")
	s.run(0, words("node", "set", fewNodes, "--min", "2.5kW"))
	s.awaitNoWarning()
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
}

func TestAnAgentsLowerMaximumIsGranted(t *testing.T) {
	s := startRunningSite(t, "--max", "1.5kW")
	s.guard(siteCap, s.mostDevices, s.fewDevices)
	s.awaitWarning("hardware_mismatch", fewNodes)
	s.run(0, words("job", "start", "small", fewNodes, "--priority", "high"))
	s.awaitTaken(16*1500, s.fewDevices)
	s.run(0, words("node", "set", fewNodes, "--max", "1.5kW"))
	s.awaitNoWarning()
}

func TestTwoMachinesUnderOneNameShareNoLease(t *testing.T) {
	s := startRunningSite(t)
	twinDevices := t.TempDir()
	twins := s.startAgents(fewNodes, twinDevices)
	warning := s.awaitWarning("node_twins", fewNodes)
	if strings.Count(warning.Text, "127.0.0.1:") < 2 {
		t.Errorf("the warning lacks an address: %s", warning.Text)
	}
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices, twinDevices)
	s.guard(siteCap, s.mostDevices, s.fewDevices, twinDevices)
	leased := func(d hardware.State) bool { return d.Setting > d.Floor }
	for _, paused := range []*program{s.few, twins, s.few} {
		paused.signal(syscall.SIGSTOP)
		time.Sleep(1200 * time.Millisecond)
		paused.signal(syscall.SIGCONT)
		for range 40 {
			first, second, again := readDevices(s.fewDevices), readDevices(twinDevices), readDevices(s.fewDevices)
			for i := range first {
				if leased(first[i]) && leased(second[i]) && leased(again[i]) {
					t.Fatalf("both machines have a lease: %+v and %+v", first[i], second[i])
				}
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	eventually(t, "one of each pair is served", func() bool { return slices.ContainsFunc(readDevices(s.fewDevices, twinDevices), leased) })
}
