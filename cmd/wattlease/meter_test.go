package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
)

// serveMeter answers as a Prometheus would whose one series is always new, and a watt or so above what watts returns.
func serveMeter(t *testing.T, watts func() power.Watts) (url string) {
	var polls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		now := float64(time.Now().UnixMilli()) / 1000
		result := fmt.Sprintf(`"resultType": "scalar", "result": [%.3f, "0"]`, now)
		if r.FormValue("query") != "time()" {
			result = fmt.Sprintf(`"resultType": "matrix", "result": [{"metric": {}, "values": [[%.3f, "%d.%d"]]}]`, now, watts(), polls.Add(1)%10)
		}
		fmt.Fprintf(w, `{"status": "success", "data": {%s}}`, result)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestTwoReadersHoldTheCapAtAMeterThatIncludesTheNodes(t *testing.T) {
	const other, most = 20 * power.Kilowatt, 60 * power.Kilowatt
	s := startRunningSite(t)
	var underNodes atomic.Bool
	url := serveMeter(t, func() power.Watts {
		if underNodes.Load() {
			return other
		}
		return other + sumOfSettings(s.mostDevices, s.fewDevices) // they all draw their settings
	})
	token := filepath.Join(t.TempDir(), "token")
	must(0, os.WriteFile(token, []byte(ask[struct{ Token string }](s.site, "token", "create", "reader", "--role", "meter").Token), 0o600))
	must(0, os.WriteFile(filepath.Join(s.dir, "meters.yaml"), fmt.Appendf(nil,
		"meters: [{name: building, includes_nodes: true, other_most: %v, other_rise: 4kW, late: 0s, prometheus: {url: %q, query: feed, scale: 1W}}]", most, url), 0o600))
	s.run(0, words("meter", "check", "--token-file", token), `building +2\d\d.*kW .* ok`)

	believed := func(status api.Status) bool {
		return len(status.Loads) == 1 && status.Loads[0].LoadW < int64(2*other) && status.Loads[0].Meter.OtherW > int64(other/2) && !status.Loads[0].Silent
	}
	first := s.start("meter", "--token-file", token)
	s.awaitStatus("the load follows the meter", believed)
	s.run(0, words("status"), `meter +building reads \d+.*kW, of which .* is not the nodes'`, "the highest 15-minute mean of the last 30 days is [12]")
	eventually(t, "the meter's readings are on record beside the draw", func() bool {
		report := ask[api.PowerReport](s.site, "power")
		return report.Total != nil && report.Total.Meter != nil && report.Total.Meter.MeanW > int64(siteCap-most) && report.HighestQuarter.PeakW <= int64(siteCap+other)
	})
	s.run(0, words("power"), "METER-PEAK", "the highest 15-minute mean at the meter is")
	second := s.start("meter", "--token-file", token)
	eventually(t, "one reader stands by", func() bool { return strings.Contains(first.String()+second.String(), "stands by") })
	s.run(1, words("cap", "set", "170kW"), "175.2kW")
	first.signal(syscall.SIGKILL)

	underNodes.Store(true)
	second.await("not believed.*while the nodes behind it draw")
	s.awaitWarning("load_silent", "")
	s.awaitTaken(siteCap-most, s.mostDevices, s.fewDevices)
	eventually(t, "a check says so, in a second in which the nodes are heard", func() bool {
		check := s.start("meter", "check")
		return check.exitCode() == 1 && strings.Contains(check.String(), "while the nodes behind it draw") && strings.Contains(check.String(), "1 meter cannot be believed")
	})
	underNodes.Store(false)
	s.awaitStatus("the second reader's load follows the meter", believed)

	second.signal(syscall.SIGKILL)
	s.awaitStatus("the fallback counts", func(status api.Status) bool { return status.CeilingW == int64(siteCap-most) })
	if history := s.run(0, words("history")); strings.Count(history, "building") != 1 {
		t.Errorf("the history has readings:\n%s", history)
	}
}

func TestARackIsHeldToOneFeedThoughTheLeaderDiesWithTheOther(t *testing.T) {
	const both, alone, switches = 44 * power.Kilowatt, 26 * power.Kilowatt, 2 * power.Kilowatt
	s := startRunningSite(t)
	s.run(0, words("job", "start", "urgent", fewNodes, "--priority", "high"))
	s.run(0, words("circuit", "add", "rack", fewNodes, both.String()))
	var volts atomic.Int64
	volts.Store(230)
	feedA, feedB := serveMeter(t, func() power.Watts { return 230 }), serveMeter(t, func() power.Watts { return power.Watts(volts.Load()) })
	pdu := serveMeter(t, func() power.Watts { return switches + sumOfSettings(s.fewDevices) })
	must(0, os.WriteFile(filepath.Join(s.dir, "meters.yaml"), fmt.Appendf(nil, `circuits:
  - {name: rack, includes_nodes: true, other_most: 6kW, other_rise: 500W, late: 0s, prometheus: {url: %q, query: pdu, scale: 1W},
     feeds: {alone: %v, lost_under: 180, a: {prometheus: {url: %q, query: volts}}, b: {prometheus: {url: %q, query: volts}}}}
`, pdu, alone, feedA, feedB), 0o600))
	s.run(0, words("meter", "check"), `rack, feed b +230.* ok`, "its draw within 6s")
	awaitRack := func(what string, wanted func(api.Circuit) bool) {
		t.Helper()
		eventually(t, what, func() bool {
			rack := ask[api.Circuits](s.site, "circuit", "list").Circuits[0]
			return wanted(rack) && sumOfSettings(s.fewDevices) <= power.Watts(rack.CeilingW)
		})
	}
	metered := func(rack api.Circuit) bool {
		return rack.AloneW == 0 && rack.LoadW > int64(switches) && rack.LoadW < int64(2*switches) && rack.SettingW > int64(alone)
	}
	reader := s.start("meter")
	awaitRack("the rack follows its meter", metered)

	leader := slices.IndexFunc(s.status().Roots, func(r api.Root) bool { return r.State == "leader" })
	volts.Store(0)
	s.roots[leader].signal(syscall.SIGKILL)
	awaitRack("the rack fits one feed", func(rack api.Circuit) bool { return rack.CeilingW < int64(alone-switches) })
	s.awaitWarning("feed_lost", "")
	s.run(0, words("circuit", "list"), `one feed, less .* by its meter; its own is 44kW`)
	s.run(0, words("why", "n81"), "its one feed carries 26kW")
	reader.await("feeds are lost.*circuits=rack.*feed b")
	volts.Store(230)
	awaitRack("the feed is back", func(rack api.Circuit) bool { return rack.AloneW == 0 && rack.SettingW > int64(alone) })
	awaitRack("the load has eased, which takes 30 s if the swing has raised it", metered)

	reader.signal(syscall.SIGKILL)
	awaitRack("the fallbacks count", func(rack api.Circuit) bool { return rack.CeilingW == int64(alone-6*power.Kilowatt) })
	s.run(0, words("load", "remove", "circuits"))
	s.awaitTaken(both, s.fewDevices)
}
