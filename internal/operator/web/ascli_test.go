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
	"wattlease/internal/testutil/browsertest"
)

// The steps share one browser, since starting it takes longer than all of them.
func TestThePageSaysWhatTheCommandLineSays(t *testing.T) {
	t.Parallel()
	idle := []int64{1200, 1200}
	s, tab := openScripted(t, api.EnclaveReadings{Name: "e001", Members: "n[1-2]", States: "oo", Quarantined: "n2", SettingW: idle, DrawW: []*int64{&idle[0], &idle[1]}})
	for _, step := range []func(*script, *browsertest.Tab){
		seeAQuarantine, seeAMeterAndARamp, seeASharedJob, seeHealthAgreeWithTheNotice, seeAResearchersPageAndItsEnd,
	} {
		step(s, tab)
	}
}

func seeAQuarantine(s *script, tab *browsertest.Tab) {
	// Cells are 18 pixels, under a label of 17. Purple has more red than green, and blue has less.
	tab.Await(`(([ok, marked]) => ok[0] < ok[1] && marked[0] > marked[1] && marked[3] === 255)(
		[9, 27].map(x => document.querySelector("#map").getContext("2d").getImageData(x, 26, 1, 1).data))`)
	s.on("/v1/nodes", always([]api.Node{{State: api.NodeOK, Doubt: api.DeviceQuarantined}}))
	s.onStatus(func(status *api.Status) {
		status.Usage, status.Warnings = api.Usage{Nodes: 2, Answering: 2, Throttled: 1}, []api.Warning{{Code: "devices_on_trial"}}
	})
	tab.Fill("#subject", "n2"+kb.Enter)
	tab.See("#facts .bad", "quarantined")
	tab.See("#enforced-note", "room kept for devices in quarantine")
	tab.See("#throttled", "1") // the map, which is older, has none
	s.onStatus(func(status *api.Status) { status.Standing = api.Probation })
	tab.See("#enforced-note", "within them again, and on probation")
}

func seeAMeterAndARamp(s *script, tab *browsertest.Tab) {
	s.onStatus(func(status *api.Status) {
		status.RampWPerMin, status.BandW, status.LoadsW = 1e6, 3e6, 3_850_000
		status.Loads = []api.Load{{Name: "building", TTLS: 15, Meter: api.Metered{IncludesNodes: true, ReadingW: 21_370_000}}}
		status.HighestQuarter = &api.Quarter{Period: api.Period{From: someNoon, Until: someNoon.Add(time.Minute)}, AtMeter: api.AtMeter{UnreadS: 22}}
	})
	tab.See("#schedule", "of which 38.0 s were read")
	tab.Click("#add-limit")
	tab.See("#change-now", "covers the other loads too, which count for 3.85 MW. The meter reads 21.37 MW")
	tab.Click("#change-cancel")

	s.on("/v1/ramp", func(r *http.Request) any {
		var ramp api.SetRamp
		_ = json.NewDecoder(r.Body).Decode(&ramp)
		return api.Saved{Preview: &api.Preview{Summary: fmt.Sprintf("a band of %d W", ramp.BandW), Effects: []api.Effect{}}}
	})
	tab.Click("#change-ramp")
	tab.Fill("#change-amount", "2")
	tab.Fill("#change-reason", "asked"+kb.Enter)
	tab.See("#preview-summary", "a band of 3000000 W")
	s.onStatus(func(status *api.Status) { status.RampWPerMin, status.BandW = 1e6, 1e6 }) // another operator's change
	tab.See("#schedule", "a band of 1 MW")
	tab.Fill("#change-amount", "3"+kb.Enter)
	tab.See("#preview-summary", "a band of 1000000 W")
	tab.Fill("#ramp-band", "0"+kb.Enter)
	tab.See("#preview-summary", "a band of 0 W")
	tab.Click("#change-cancel")
}

func seeASharedJob(s *script, tab *browsertest.Tab) {
	s.on("/v1/job", always(api.JobReport{JobRun: api.JobRun{ID: "7", Started: someNoon, SharedS: 40, ThrottledBy: []api.Hold{}}}))
	s.on("/v1/why", always(api.Why{Kind: "job", Subject: "7", Members: "n1", Limits: []api.Limit{}}))
	tab.Fill("#subject", "7"+kb.Enter)
	tab.See("#facts", "for 40.0 s, its energy, mean and peak are its share")
}

func seeHealthAgreeWithTheNotice(s *script, tab *browsertest.Tab) {
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{}))
	enforced := false // the script's lock guards it
	s.onStatus(func(status *api.Status) {
		if !enforced {
			status.Pending = []api.Pending{{Entry: api.Entry{Revision: 9}}}
		}
	})
	previewCap(tab, "16")
	tab.Click("#change-confirm")
	tab.See("#warnings", "not yet enforced")
	browsertest.Eval[bool](tab, `new MutationObserver(() => {
		if (document.querySelector("#progress").innerText.includes("was enforced")) window.healthThen ??= document.querySelector("#warnings").innerText;
	}).observe(document.querySelector("#progress"), {childList: true, characterData: true, subtree: true}), true`)
	s.on("/v1/revisions/9", func(*http.Request) any {
		enforced = true
		return api.Progress{Enforced: true, Untested: &api.Untested{NotHeldBack: 2}}
	})
	tab.See("#progress", "on their devices' word for 2 nodes not held back now")
	tab.Await(`healthThen.includes("every saved change is enforced")`)
}

func seeAResearchersPageAndItsEnd(s *script, tab *browsertest.Tab) {
	s.on("/v1/whoami", always(api.Account{Name: "ana", Role: api.RoleResearcher}))
	s.on("/v1/jobs", always(api.Jobs{Jobs: []api.Job{{ID: "7", Usage: api.Usage{Nodes: 1, Answering: 1}}}}))
	tab.Do(chromedp.Navigate(browsertest.Eval[string](tab, "location.origin") + "/?again#token=wls_any"))
	tab.See("#jobs-title", "Your jobs")
	tab.See("#jobs-note", "throttled: 0 of 1 job")
	s.on("/v1/usage", always(api.Problem{Status: http.StatusUnauthorized, Code: api.CodeUnauthorized, Cause: api.SessionOver, Message: "the session was ended; as with `wattlease login`"}))
	browsertest.Eval[bool](tab, `document.querySelector("#usage-days").dispatchEvent(new Event("change"))`)
	tab.See("#sign-in-problem", "the session was ended; sign in again")
}
