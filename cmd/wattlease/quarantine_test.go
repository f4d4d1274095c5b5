package main

import (
	"slices"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/poll"
)

func TestAnOperatorTestsDevicesAndClearsThem(t *testing.T) {
	s := startRunningSite(t, "--device", "inband") // with no flag, a reading at the floor tests nothing
	s.run(0, words("node", "test", fewNodes), `passed +n\[`, `failed +-`, `undecided +-`)

	start(t, "device", "hold", fewNodes, "3.1kW", "--devices", s.fewDevices).finish(0)
	s.run(5, words("node", "test", fewNodes, "--wait", "8s"), `passed +-`, `failed +n\[`)
	s.run(1, words("node", "clear", fewNodes), "last seen above their settings")

	s.run(0, words("job", "start", "capped", fewNodes, "--max", "1.2kW", "--no-wait")) // so nothing can test them
	start(t, "device", "release", "--devices", s.fewDevices).finish(0)
	s.awaitWarning("devices_on_trial", fewNodes)
	s.run(5, words("node", "test", "n81", "--wait", "3s"), `undecided +n81`)
	s.run(0, words("node", "list", "--state", "quarantined"), `n81 +e001 +quarantined`)
	s.run(0, words("why", "n81"), "is quarantined", "node clear")

	s.run(0, words("node", "clear", fewNodes))
	s.awaitStatus("nothing is reserved", func(status api.Status) bool {
		return !slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "devices_on_trial" })
	})
	s.run(0, words("history"), "clear the devices of", "test the devices of")
}

func TestAnEnforcedCapSaysHowManyNodesNothingHasTested(t *testing.T) {
	s := startRunningSite(t)
	// The counts are as of each answer, and a stall of the manager may make every node silent for a moment.
	awaitUntested := func(want api.Untested, args ...string) {
		saved := ask[api.Progress](s.site, args...)
		if saved.Untested == nil {
			t.Fatalf("%v: the outcome is %+v", args, saved)
		}
		if !poll.Until(func() bool { got := s.progress(saved.Revision).Untested; return got != nil && *got == want }) {
			t.Errorf("%v: the untested are %+v", args, s.progress(saved.Revision).Untested)
		}
	}
	awaitUntested(api.Untested{}, "cap", "set", "180kW")
	s.few.signal(syscall.SIGSTOP)
	defer s.few.signal(syscall.SIGCONT)
	awaitUntested(api.Untested{Silent: 16}, "limit", "add", "grid", "170kW", "--for", "1h")
}
