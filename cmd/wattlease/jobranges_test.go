package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

func TestAJobsRangeHoldsUntilALimitOrItsEnd(t *testing.T) {
	s := startRunningSite(t)
	s.run(0, words("job", "start", "urgent", mostNodes, "--priority", "high"))
	s.run(0, words("job", "start", "bench", fewNodes, "--priority", "low", "--min", "2.8kW"))
	s.awaitTaken(16*2800, s.fewDevices)
	s.run(0, words("why", "urgent"), "minimums of these jobs come first.*: bench")

	revision := s.status().Revision
	s.run(1, words("job", "set", "urgent", "--min", "2.8kW"), "minimums would need 153.6kW above the floors")
	for cause, args := range map[string][]string{
		"a minimum, a maximum or both": {}, "above the maximum": {"--max", "2kW"}, "for each node": {"--min", "45kW"}, "under the floor": {"--min", "none", "--max", "1kW"},
	} {
		s.run(2, append(words("job", "set", "bench"), args...), cause)
	}
	if s.status().Revision != revision {
		t.Error("bad input changed the cluster")
	}

	s.run(0, words("limit", "add", "dr", "128kW", "--for", "1h"), "enforced after")
	s.awaitTaken(16*2000, s.fewDevices)
	s.awaitStatus("it warns", func(status api.Status) bool {
		return slices.ContainsFunc(status.Warnings, func(w api.Warning) bool { return w.Code == "minimums_unmet" })
	})
	s.run(0, words("why", "bench"), "under its job's minimum of 2.8kW")
	s.run(0, words("why", "urgent"), "other jobs' minimums take all")
	eventually(t, "its record says so", func() bool { return strings.Contains(s.run(0, words("job", "show", "bench")), "which gave way") })
	s.run(0, words("limit", "remove", "dr"))

	s.run(0, words("job", "set", "urgent", "--max", "1.5kW"), "enforced after")
	stop := s.guard(80*1500, s.mostDevices)
	s.awaitTaken(16*3100, s.fewDevices)
	s.run(0, words("why", "urgent"), "its job's own maximum, 1.5kW")
	stop()
	s.run(0, words("job", "end", "urgent"))
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
}

func TestAJobGetsWhatItsCheckSaid(t *testing.T) {
	s := startRunningSite(t)
	check := words("job", "check", fewNodes, "--want", "3.1kW")
	s.run(0, words("job", "start", "old", "n[01-40]", "--min", "2.5kW"))
	s.run(1, check, `each node would get about 1.7\d+kW`, "what would bind: the cap of 200kW")
	s.run(0, append(check, "--priority", "high"), "about 3.1kW of its 3.1kW")
	s.run(0, words("limit", "add", "dr", "180kW", "--from", "+1h", "--for", "1h"))
	s.run(1, append(check, "--priority", "high"), `from .* about (2|1.99\d*)kW`, "limit dr")
	s.run(0, append(check, "--priority", "high", "--for", "30m"))
	s.run(2, words("job", "check", "n97", "--want", "2kW"), "n97 is not registered")
	s.run(0, words("job", "start", "new", fewNodes))
	s.awaitTaken(100*power.Kilowatt*16/56, s.fewDevices)
}

func TestPageSetsAJobsRangeOnAPhone(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.run(0, words("job", "start", "bench", "n[01-16]"))
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("night-shift", api.RoleOperator))
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.Fill("#subject", "bench"+kb.Enter)
	tab.Click("#change-range")
	tab.Fill("#range-min", "2.8")
	tab.Fill("#range-max", "2")
	tab.Fill("#change-reason", "a benchmark"+kb.Enter)
	tab.See("#change-problem", "above the maximum")
	tab.Fill("#range-max", "3"+kb.Enter)
	tab.See("#preview-summary", "a minimum of 2.8kW")
	tab.Await(`["html", "#change-dialog"].map(s => document.querySelector(s)).every(e => e.scrollWidth <= e.clientWidth)`)
	tab.Click("#change-confirm")
	tab.See("#progress", "was enforced")
	tab.See("#facts", "2.8 kW a node")
}
