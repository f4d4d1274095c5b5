package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
)

var someNoon = time.Date(2090, 6, 15, 12, 0, 0, 0, time.UTC)

func TestALimitIsReadAsItWasTyped(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/limits/add", func(r *http.Request) any {
		var l api.AddLimit
		_ = json.NewDecoder(r.Body).Decode(&l)
		summary := fmt.Sprintf("got %d W or %v%% for %d s", l.LimitW, l.LessPct, l.ForS)
		return api.Saved{Preview: &api.Preview{Summary: summary, At: someNoon, DrawBeforeW: 12e6, DrawAfterW: 10e6, Effects: []api.Effect{}}}
	})
	tab.Click("#add-limit")
	tab.Fill("#limit-name", "dr")
	tab.Fill("#change-reason", "asked")
	for _, c := range []struct{ amount, length, label, unit, sent string }{
		{"18", "2", "Hold the draw to", "MW", "18000000 W or 0% for 7200 s"},
		{"20%", "1h30m", "Cut by", "% of the cap", "0 W or 20% for 5400 s"},
		{"90kW", "3 min", "Hold the draw to", "kW", "90000 W or 0% for 180 s"},
	} {
		tab.Fill("#change-amount", c.amount)
		tab.See("#change-label", c.label)
		tab.Await(fmt.Sprintf(`document.querySelector("#change-unit").selectedOptions[0].text === %q`, c.unit))
		tab.Fill("#limit-hours", c.length+kb.Enter)
		tab.See("#preview-summary", c.sent)
	}
	tab.See("#preview-summary", "Jun 2090")
	tab.See("#preview-summary", "10.00 MW with this change, and 12.00 MW without it")
	tab.Fill("#limit-hours", "1h30"+kb.Enter)
	tab.See("#change-problem", "Type a length")
}

func TestALimitThatWasNeverMetHasNoPeakSinceOnAPhone(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	tab.Do(chromedp.EmulateViewport(390, 700))
	missed := api.LimitPeriod{Name: "cdu3", LimitW: 90_000, State: api.LimitEnded, From: someNoon, OverS: 3, Drawn: api.Drawn{PeakW: new(int64(122_700))}}
	s.on("/v1/limit", always(api.LimitReport{Periods: []api.LimitPeriod{missed}, TolerancePct: 2}))
	tab.See("#kept td:nth-child(3)", "no, peak 122.7 kW")
	tab.See("#kept td:nth-child(4)", "–")
	tab.See("#kept-tolerance", "up to 2% above")
	tab.Await(`[...document.querySelectorAll("#kept td:nth-child(n + 3)")].every(e => e.getBoundingClientRect().left - e.previousElementSibling.getBoundingClientRect().right > 7)`)
}

func TestAStepsPeakIsDrawnUnderItsHighestCeiling(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	step := api.PowerStep{Period: api.Period{From: someNoon, Until: someNoon.Add(time.Minute)}, LowestCeilingW: new(int64(10_240_000)), HighestCeilingW: new(int64(12_800_000))}
	s.on("/v1/power", always(api.PowerReport{Steps: []api.PowerStep{step}}))
	tab.See("#enforced", "24")
	tab.Do(chromedp.Focus(chromedp.CSS("#span")))
	tab.Press("h")
	tab.See("#past-plot .u-series:nth-child(4)", "12.80 MW")
	tab.See("#past-plot .u-series:nth-child(5)", "10.24 MW")
	tab.See("#past-help", "need not be a breach")
}
