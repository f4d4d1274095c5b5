package web_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

// onStatus has each status changed before the page gets it.
func (s *script) onStatus(change func(*api.Status)) {
	s.on("/v1/status", func(*http.Request) any {
		changed := status(time.Now(), 24e6, 24e6)
		change(&changed)
		return changed
	})
}

func enforceACap(t *testing.T) (*script, *browsertest.Tab) {
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{Enforced: true}))
	previewCap(tab, "16")
	tab.Click("#change-confirm")
	tab.See("#progress.good", "was enforced")
	return s, tab
}

func TestTheGreenNoticeGoesOnceItIsNoLongerTrue(t *testing.T) {
	t.Parallel()
	s, tab := enforceACap(t)
	s.onStatus(func(broken *api.Status) { broken.Revision, broken.Overdrawn = 9, 8 })
	tab.See("#progress:not(.good)", "may not hold now")
	s.onStatus(func(raised *api.Status) { raised.Revision = 10 })
	tab.Await(`document.querySelector("#progress:empty")`)
}

func TestANoticeCanBeClosed(t *testing.T) {
	t.Parallel()
	_, tab := enforceACap(t)
	tab.Click("#progress-close")
	if tab.Shown("#progress:not(:empty)") || tab.Shown("#progress-close") {
		t.Error("the notice or its button is still there")
	}
}

func TestAReasonOfOnlySpacesIsRefused(t *testing.T) {
	t.Parallel()
	_, tab := openScripted(t)
	tab.Click("#change-cap")
	tab.Fill("#change-amount", "16")
	tab.Fill("#change-reason", "   "+kb.Enter)
	tab.See("#change-problem", "Give a reason")
}

func TestAPhonesBannerCountsCausesAndNotTheirEffects(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.onStatus(func(troubled *api.Status) {
		troubled.Warnings = []api.Warning{
			{Code: "no_managers", Text: "no manager answers"}, {Code: "root_missing", Text: "root 2 is missing"},
			{Code: "change_overdue", Text: "revision 9 is overdue", PartOf: "no_managers"},
		}
	})
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.See("#alarm", "1 of 2: no manager answers")
	tab.See("#warnings .part:nth-child(2)", "overdue")
}

func TestSilentNodesAreNotCountedAsThrottledOrAsFree(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t, api.EnclaveReadings{Name: "e001", Members: "n[1-2]", States: "ss", SettingW: make([]int64, 2), DrawW: make([]*int64, 2)})
	s.on("/v1/jobs", always(api.Jobs{Jobs: []api.Job{{ID: "7", Usage: api.Usage{Nodes: 2, Throttled: 2}}}}))
	tab.See("#throttled", "unknown")
	tab.See("#jobs-note", "0 of 1 job, and perhaps 1 whose nodes are all silent")
	tab.See("#jobs", "2 silent")
}

func TestATimeInTheHistoryNamesItsZone(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/history", always([]api.Entry{{Time: time.Date(2020, 1, 1, 13, 0, 0, 0, time.UTC)}}))
	address := browsertest.Eval[string](tab, "location.href")
	inBerlin := browsertest.Open(t, address+"#token=any", chromedp.Env("TZ=Europe/Berlin"))
	inBerlin.See("#history td", "14:00:00\u00a0CET")
}

func TestThePageSaysWhichNodesAreSimulated(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.onStatus(func(mixed *api.Status) { mixed.Simulated = api.Simulated{Nodes: 2, Names: "n[3-4]"} })
	tab.See("#simulated", "Simulated: 2 nodes (n[3-4])")
}

func TestAHallsDrawIsAShareOfWhatItsSiteAllows(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.onStatus(func(hall *api.Status) {
		hall.DrawW, hall.Site = 9e6, &api.Site{Hall: "east", State: api.HallBorrowing, BaseW: 8e6, LoanW: 2e6, Binds: true}
	})
	tab.See("#draw-note", "of what the site allows")
	tab.See("#draw-note", "90")
}

func TestASitesPreviewNamesItsHalls(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Preview: &api.Preview{DrawBeforeW: 20e6, DrawAfterW: 18e6, OfSite: true, Halls: []string{"east"}, Effects: []api.Effect{}}}))
	tab.Click("#change-cap")
	tab.Fill("#change-amount", "18")
	tab.Fill("#change-reason", "asked"+kb.Enter)
	tab.See("#preview-summary", "may lose power: east")
}
