package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

func TestAGridTokenAnswersTheUtilityAndTouchesNothingElse(t *testing.T) {
	s := startRunningSite(t)
	token := filepath.Join(t.TempDir(), "token")
	must(0, os.WriteFile(token, []byte(ask[struct{ Token string }](s.site, "token", "create", "utility", "--role", "grid").Token), 0o600))
	grid := func(args ...string) []string { return append(args, "--token-file", token) }

	s.run(0, words("limit", "add", "weekdays", "190kW", "--days", "mon-fri", "--from", "2090-01-01 12:00", "--zone", "Europe/Berlin"),
		"from Mon 2090-01-02 00:00 CET .* until Sat 2090-01-07 00:00 CET .*; mon-fri Europe/Berlin")
	s.run(0, words("limit", "set", "weekdays", "--daily", "08:00-18:00"), "from Mon 2090-01-02 08:00 CET .*; mon-fri 08:00-18:00 Europe/Berlin, with no end")
	s.run(0, words("limit", "set", "weekdays", "--until", "2090-03-01 12:00"), "until Mon 2090-01-02 18:00 CET .*, ending Wed 2090-03-01 12:00 CET")
	s.run(0, grid("limit", "list"), "sees only its own limits\nit has none")
	s.run(0, grid("limit", "show"), "sees only its own limits\nit has none")
	s.run(1, grid("limit", "show", "weekdays"), "sees only its own limits")
	s.run(0, grid("limit", "add", "dr", "--less", "20%", "--from", "+10m", "--for", "2h"), `dr of 160kW, 20% under the cap of 200kW \(coming\)`)
	s.run(0, grid("limit", "set", "dr", "--from", "now"), "in effect, binds", "enforced after")
	s.awaitTaken(160*power.Kilowatt, s.mostDevices, s.fewDevices)
	stop := s.guard(160*power.Kilowatt, s.mostDevices, s.fewDevices)
	s.run(0, grid("limit", "set", "dr", "--less", "30kW", "--of", "180kW", "--until", "never"), "150kW, 30kW under a baseline of 180kW .* on\n")

	for _, denied := range [][]string{words("limit", "remove", "weekdays"), words("limit", "set", "weekdays", "200kW"), words("cap", "set", "150kW"), words("status")} {
		s.run(6, grid(denied...), "has the role grid")
	}
	if list := ask[api.Limits](s.site, grid("limit", "list")...); len(list.Limits) != 1 {
		t.Errorf("a grid token is shown %+v", list.Limits)
	}
	revision := s.status().Revision
	for cause, args := range map[string][]string{
		"say what to change": {}, "not both": {"140kW", "--less", "5%"}, "above 0% and under 100%": {"--less", "20"}, "write --less 20%": {"20%"},
		"like mon-fri": {"--days", "1-5"}, `like \+10m`: {"--from", "10m"}, "--of takes": {"--less", "5%", "--of", "feed"}, "how much less": {"--of", "draw"},
		"no later than it starts": {"--until", "2024-06-01 12:00"},
	} {
		s.run(2, append(words("limit", "set", "dr"), args...), cause)
	}
	if s.status().Revision != revision {
		t.Error("bad input changed the cluster")
	}
	stop()
	s.run(0, grid("limit", "remove", "dr"))
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
}

func TestTwoOperatorsLimitOneCircuit(t *testing.T) {
	s := startRunningSite(t)
	sheet := filepath.Join(t.TempDir(), "hall.csv")
	must(0, os.WriteFile(sheet, []byte("name,nodes,limit\nhallA,rack[1-2],48kW\nrack1,n[81-88],25kW\nrack2,n[89-96],25kW\nn01,n[01-02],7kW\n"), 0o600))
	s.run(0, words("circuit", "import", sheet, "--no-wait"))
	s.run(0, words("job", "start", "filler", "rack2", "--priority", "low"))
	s.run(0, words("limit", "add", "cdu3", "--less", "50%", "--circuit", "hallA", "--dry-run"), `hallA +24kW .* yes`)
	s.run(0, words("limit", "add", "cdu3", "24kW", "--circuit", "hallA", "--for", "4h"), "enforced after")
	stop := s.guard(24*power.Kilowatt, s.fewDevices)
	s.run(0, words("limit", "add", "pdu", "26kW", "--circuit", "hallA"))
	s.run(0, words("circuit", "import", sheet), "unchanged: +4")
	s.run(0, words("circuit", "list"), `hallA +24kW \(limit cdu3; its own is 48kW\)`)
	s.run(0, words("why", "rack[1-2]"), "circuit hallA, which limit cdu3 holds under 24kW")
	s.run(1, words("circuit", "remove", "hallA"), "limit remove cdu3")
	s.run(1, words("limit", "set", "cdu3", "16kW"), `switch off 3 nodes, 0 of them idle: .* 'n\[89-91\]'`)
	s.awaitTaken(siteCap, s.mostDevices, s.fewDevices)
	stop()
	s.run(0, words("limit", "remove", "cdu3"))
	s.awaitTaken(26*power.Kilowatt, s.fewDevices)

	s.run(0, words("floor", "set", "rack1,n01", "1.3kW"))
	s.run(0, words("floor", "list"), `1.3kW .*n\[01,81-88\]`) // a node's name comes before a circuit's
	if nodes := ask[[]api.Node](s.site, "node", "list", "hallA"); len(nodes) != 16 {
		t.Errorf("hallA lists %d nodes", len(nodes))
	}
}

func TestPageAddsChangesAndRemovesLimitsOnAPhone(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.run(0, words("circuit", "add", "hallA", "n[01-16]", "48kW"))
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("night-shift", api.RoleOperator))
	tab.Do(chromedp.EmulateViewport(360, 640))
	fits := `["html", "#change-dialog", "#schedule-list"].map(s => document.querySelector(s)).every(e => e.scrollWidth <= e.clientWidth)`
	confirm := func(preview, notice string) {
		t.Helper()
		tab.Fill("#change-reason", "the utility called"+kb.Enter)
		tab.See("#preview-summary", preview)
		tab.Await(fits)
		tab.Click("#change-confirm")
		tab.See("#progress", notice)
		tab.Click("#progress-close")
	}
	tab.Click("#add-limit")
	tab.See(`label[for="change-reason"]`, "required")
	tab.Fill("#limit-name", "peak")
	tab.Fill("#change-amount", "150kW")
	tab.Await(`document.querySelector("#limit-from").value = "2090-01-01T23:00"`)
	tab.Fill("#limit-hours", "2")
	tab.Fill("#limit-days", "weekdays")
	confirm("add limit peak of 150kW mon-fri 23:00-01:00", "It is to hold from Mon 2090-01-02 23:00")
	tab.Click(`#schedule [data-key="limit peak"] .change button`)
	tab.Fill("#limit-hours", "3")
	confirm("in the hours 23:00-02:00", "until Tue 2090-01-03 02:00")

	tab.Click("#add-limit")
	tab.Fill("#limit-name", "dr")
	tab.Fill("#change-amount", "60%")
	tab.Fill("#change-reason", "too much"+kb.Enter)
	tab.See("#change-problem", "switch off 11 nodes")
	tab.Fill("#change-amount", "900"+kb.Enter)
	tab.See("#change-problem", "choose MW or kW")
	tab.Fill("#change-amount", "20%")
	tab.Fill("#limit-hours", "2h")
	confirm("add limit dr of 128kW, 20% under the cap of 160kW", "was enforced")
	tab.See("#enforced", "128 kW")

	tab.Click(`#schedule [data-key="limit dr"] .change button`)
	tab.Await(`document.querySelector("#limit-from").value = "2090-01-02T12:00", document.querySelector("#limit-until").value = "2090-02-01T12:00"`)
	tab.Fill("#limit-days", "sat,sun")
	confirm("change limit dr: from Mon 2090-01-02 12:00", "It is to hold from Sat 2090-01-07 00:00")
	tab.See("#enforced", "160 kW")

	tab.Fill("#subject", "hallA"+kb.Enter)
	tab.Click("#limit-circuit")
	tab.Fill("#limit-name", "cdu3")
	tab.Fill("#change-amount", "30")
	tab.Fill("#change-reason", "a pump failed"+kb.Enter)
	tab.See("#preview-summary", "30kW on circuit hallA")
	tab.Fill("#change-amount", "50%")
	confirm("24kW on circuit hallA", "was enforced")
	tab.See("#circuits", "limit cdu3 binds")
	tab.See("#facts", "24 kW, by limit cdu3; its own is 48 kW")
	tab.See("#schedule", "limit cdu3 on hallA")
	tab.Await(fits)
	tab.Click(`#schedule [data-key="limit cdu3"] .remove button`)
	confirm("remove limit cdu3", "was enforced")

	tab.Click("#change-ramp")
	tab.Fill("#change-amount", "60")
	tab.Fill("#ramp-band", "30")
	confirm("rise by at most 60kW/min beyond a band of 30kW", "was enforced")
	tab.See(`#schedule [data-key="ramp"]`, "beyond a band of 30 kW")
}
