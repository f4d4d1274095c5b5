package main

import (
	"encoding/csv"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

// playANight runs two jobs and a limit, and ends the limit and the first job.
func (s *site) playANight() {
	s.run(0, words("job", "start", "7", "n[01-16]", "--name", "=ocean, <b>deep</b>", "--user", "ana", "--account", "climate"))
	s.run(0, words("job", "start", "8", "n[17-32]", "--name", "fold", "--user", "bob", "--account", "genes"))
	s.run(0, words("limit", "add", "dr", "130kW", "--reason", "the utility called"))
	eventually(s.t, "the limit is met and the job measured", func() bool {
		dr := ask[api.LimitReport](s, "limit", "show", "dr").Periods[0]
		lasted := time.Since(dr.From) > 4*time.Second // a removal is dated up to 2 s early, and a limit that had no time leaves no period
		return lasted && !dr.Met.IsZero() && ask[api.JobReport](s, "job", "show", "7").MeasuredS > 1
	})
	s.awaitCeilingOnRecord("130000")
	s.run(0, words("limit", "remove", "dr"))
	s.run(0, words("job", "end", "7"))
}

// awaitCeilingOnRecord allows for the record's lag.
func (s *site) awaitCeilingOnRecord(watts string) {
	eventually(s.t, "the ceiling is on record", func() bool {
		return strings.Contains(s.run(0, words("power", "--csv")), ","+watts+",")
	})
}

func TestAnOperatorLooksBack(t *testing.T) {
	s := startRunningSite(t)
	s.playANight()
	s.awaitCeilingOnRecord("200000") // the limit may have come in the record's first second
	s.run(0, words("limit", "show", "dr"), "dr of 130kW", `admin, because "the utility called"`, `met +(after|at its start)`)
	s.run(0, words("limit", "show"), `dr +130kW +\(machine\)`)
	s.run(0, words("power", "--since", "yesterday", "--step", "1d"), `(?m)^all .* 130kW to 200kW`, "the record begins at")
	s.run(0, words("power", "--csv"), `(?m)^from,until,mean_w,`, `,130000,\d+,\d+,`)
	s.run(0, words("job", "list", "--since", "1h"), `(?s)\n8 +bob +genes .* running .*\n7 +ana +climate`)
	s.run(0, words("job", "list", "--nodes", "n16", "--csv"), `gap_s,unwitnessed_s\n7,"'=ocean, <b>deep</b>",ana,climate,[^\n]*\n$`)
	s.run(0, words("job", "list", "--limit", "1"), "there are more")
	s.run(0, words("job", "list", "--until", "2d"), "no job fits")

	month := ask[api.JobReport](s.site, "job", "show", "7").Ended.UTC().Format("2006-01")
	bill := s.run(0, words("usage", "--month", month, "--unit", "kWh", "--csv"), `,energy_kwh,.*\nclimate,1,.*\n.*outside ended jobs.*\n.*total`)
	_, table, _ := strings.Cut(bill, "account") // notes may come before it
	rows := must(csv.NewReader(strings.NewReader(table)).ReadAll())
	kWh := func(row int) float64 { return must(strconv.ParseFloat(rows[row][3], 64)) }
	if kWh(1) <= 0 || math.Abs(kWh(1)+kWh(2)-kWh(3)) > 0.0015 {
		t.Errorf("the bill does not add up:\n%s", bill)
	}

	for cause, args := range map[string]string{
		"whole minutes": "power --step 30s", "is not before the end": "power --since 1h --until 2h", "a longer step": "power --since 400d --step 1m",
		"still to come": "power --since tomorrow", "not understood": "job list --since lately", "never closed": "job list --nodes n[1", "not both": "job list --csv --json",
		"like 2026-12": "usage --month december", "has not begun": "usage --month 2099-01", "either --month": "usage --month last --since 7d", "J, Wh, kWh or MWh": "usage --unit kW",
	} {
		s.run(2, strings.Fields(args), cause)
	}
}

func TestAnOperatorLooksBackOnAPhone(t *testing.T) {
	t.Parallel()
	c := startBusyCluster(t)
	c.awaitStatus("every node answers", func(status api.Status) bool { return status.Answering == 64 })
	c.playANight()
	tab := browsertest.Open(t, c.start("page", "--port", "0").await(`http://\S+`)[0]+"#token="+c.token("night-shift", api.RoleViewer))
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.See("#kept", "dr of 130 kW, from")
	tab.See("#usage-total", "Outside ended jobs")

	tab.Do(chromedp.Focus(chromedp.CSS("#span")))
	tab.Press("h")
	tab.See("#past-plot .u-legend", " kW")
	if tab.Shown("#plot") {
		t.Error("the live plot is shown beside that of an hour")
	}

	tab.Fill(`#runs-form [name="nodes"]`, "n[1"+kb.Enter)
	tab.See("#runs-note", "never closed")
	tab.Fill(`#runs-form [name="nodes"]`, "n[10-20]"+kb.Enter)
	tab.See("#runs-note", "2 runs")
	tab.Fill(`#runs-form [name="user"]`, "ana"+kb.Enter)
	tab.See("#runs-note", "1 run")
	tab.See("#runs", "7 =ocean, <b>deep</b>, ana, climate")
	tab.Await(`[...document.querySelectorAll("html, .wide-rows .scroll, #usage-section .scroll, #past-plot")].every(e => e.scrollWidth <= e.clientWidth)`)
	tab.Click("#runs button")
	tab.See("#facts", "climate")
}
