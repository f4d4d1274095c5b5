package main

import (
	"slices"
	"syscall"
	"testing"

	"wattlease/internal/operator/api"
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
	s.awaitStatus("every node is held back", func(status api.Status) bool { return status.Throttled == status.Nodes })
	if got := ask[api.Progress](s.site, "cap", "set", "180kW").Untested; got == nil || *got != (api.Untested{}) {
		t.Errorf("with all nodes busy, the untested are %+v", got)
	}
	s.few.signal(syscall.SIGSTOP)
	defer s.few.signal(syscall.SIGCONT)
	var silent int
	s.awaitStatus("the few are silent", func(status api.Status) bool { silent = status.Nodes - status.Answering; return silent == 16 })
	if got := ask[api.Progress](s.site, "limit", "add", "grid", "170kW", "--for", "1h").Untested; got == nil || got.Silent != silent {
		t.Errorf("with %d nodes silent, the untested are %+v", silent, got)
	}
}
