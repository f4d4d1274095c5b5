package web_test

import (
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
)

func TestTheNoticeOfAComingLimitGoesWithThatLimit(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/limits/add", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/limits", always(api.Schedule{Limits: []api.NamedLimit{{Name: "dr", State: "coming", When: "at noon"}}}))
	tab.Click("#add-limit")
	tab.Fill("#limit-name", "dr")
	tab.Fill("#change-amount", "18")
	tab.Fill("#change-reason", "asked"+kb.Enter)
	tab.Click("#change-confirm")
	tab.See("#progress", "It is to hold at noon")
	s.on("/v1/limits", always(api.Schedule{Limits: []api.NamedLimit{}}))
	tab.Await(`document.querySelector("#progress").textContent === ""`)
}

func TestTheLimitsClaimNoCapOrDrawThatIsNotKnown(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	restored := status(time.Now(), 0, 0)
	restored.FormerW, restored.DrawW, restored.UnmeasuredW = 24e6, 12e6, 2e6
	restored.Loads = []api.Load{{Name: "pumps", TTLS: 30, FallbackW: 3e6, Read: someNoon}}
	s.on("/v1/status", always(restored))
	tab.See("#schedule-note", "until a cap is named")
	tab.See("#schedule", "3 MW by 30 s of silence, with cuts from about 10 s before")
	tab.Click("#add-limit")
	tab.See("#change-now", "not named yet, and the machine draws between 10.00 MW and 12.00 MW")
}

func TestACircuitsDialogNamesTheLimitThatHoldsIt(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	rack := &api.Circuit{Name: "rack1", LimitW: 9000, CeilingW: 6000, BindingLimit: "feed-b"}
	s.on("/v1/why", always(api.Why{Kind: "circuit", Members: "n1", Circuit: rack, Limits: []api.Limit{}}))
	tab.Fill("#subject", "rack1"+kb.Enter)
	tab.Click("#change-limit")
	tab.See("#change-now", "It is 9 kW now, but limit feed-b holds the circuit under 6 kW")
}

func TestUsagesFiguresStandApartOnASmallPhone(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	tab.Do(chromedp.EmulateViewport(320, 568))
	s.on("/v1/usage", always(api.UsageReport{Rows: []api.UsageRow{{Name: "physics", Jobs: 1, EnergyJ: new(int64(501_480_000)), NodeS: 9, GapNodeS: 1}}}))
	tab.Do(chromedp.Focus(chromedp.CSS("#usage-by")))
	tab.Press(kb.ArrowDown)
	tab.See("#usage", "139.3 kWh")
	tab.Await(`[...document.querySelectorAll("#usage td:nth-child(n + 3)")].every(e =>
		e.scrollWidth <= e.clientWidth && e.getBoundingClientRect().left - e.previousElementSibling.getBoundingClientRect().right > 7)`)
}
