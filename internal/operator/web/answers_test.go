package web_test

import (
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

func TestTheRunThatIsClickedIsShown(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	run := api.JobRun{ID: "7", JobOwner: api.JobOwner{User: "ana"}, Started: someNoon, Ended: someNoon.Add(time.Hour), ThrottledBy: []api.Hold{{Seconds: 60, Text: "the cap"}}}
	s.on("/v1/runs", always(map[string]any{"runs": []api.JobRun{run}}))
	tab.Click("#runs-form button")
	tab.Click("#runs button")
	tab.See("#facts", "ana")
	tab.See("#facts", "by the cap")
}

func TestASitesPageFitsASite(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	site := status(time.Now(), 24e6, 24e6)
	site.IsSite, site.Halls = true, []api.Hall{{Name: "east", State: api.HallBorrowing, BaseW: 12_345_000, Usage: api.Usage{DrawW: 13e6}}}
	s.on("/v1/status", always(site))
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.See("#halls", "13.00 MW")
	tab.Await(`innerWidth === 360 && document.querySelector("#halls td:nth-child(5)").getBoundingClientRect().right <= 360`)
	tab.Await(`getComputedStyle(document.querySelector("#halls-section")).opacity < 1`)
	if tab.Shown("#change-ramp") || tab.Shown("#runs-section") {
		t.Error("it offers a ramp or a search for jobs")
	}
	tab.Click("#change-cap")
	tab.See("#change-now", "The bases allow")
}

func TestATimeThatSummerTimeSkipsOrRepeatsIsRefused(t *testing.T) {
	t.Parallel()
	s, first := openScripted(t)
	s.on("/v1/limits/add", always(api.Problem{Status: http.StatusConflict, Code: api.CodeRefused, Message: "dr exists"}))
	tab := browsertest.Open(t, browsertest.Eval[string](first, "location.origin")+"/#token=any", chromedp.Env("TZ=Europe/Berlin"))
	tab.Click("#add-limit")
	tab.Fill("#limit-name", "dr")
	tab.Fill("#change-amount", "18")
	for typed, want := range map[string]string{"2027-03-28T02:30": "does not exist", "2027-10-31T02:30": "occurs twice", "2027-10-31T03:00": "dr exists"} {
		browsertest.Eval[string](tab, `document.querySelector("#limit-from").value = "`+typed+`"`)
		tab.Fill("#change-reason", "asked"+kb.Enter)
		tab.See("#change-problem", want)
	}
	tab.Await(`getComputedStyle(document.querySelector("#change-problem"), "::first-letter").textTransform === "none"`)
}

func TestALengthGivesALimitOfWholeDaysItsHours(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	limited := status(time.Now(), 24e6, 24e6)
	limited.Limits = []api.NamedLimit{{Name: "weekend", LimitW: 20e6, State: api.LimitComing, Days: "sat-sun", Zone: "UTC"}}
	s.on("/v1/status", always(limited))
	s.on("/v1/limits/set", func(r *http.Request) any {
		var l api.ChangeLimit
		_ = json.NewDecoder(r.Body).Decode(&l)
		return api.Saved{Preview: &api.Preview{Summary: l.Daily, Effects: []api.Effect{}}}
	})
	tab.Click("#schedule .change button")
	tab.Fill("#limit-hours", "12")
	tab.Fill("#change-reason", "asked"+kb.Enter)
	tab.See("#preview-summary", "00:00-12:00")
}
