package web_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/web"
	"wattlease/internal/testutil/browsertest"
)

// script stands in for the API, for states that a small real cluster cannot reach or stay in.
type script struct {
	mu      sync.Mutex
	answers map[string]answer // by path
}

type answer func(*http.Request) any

func always(value any) answer { return func(*http.Request) any { return value } }

func (s *script) on(path string, a answer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers[path] = a
}

func (s *script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	var value any = api.Problem{Status: http.StatusNotFound, Code: api.CodeNotFound, Message: "the script has no answer for " + r.URL.Path}
	if a := s.answers[r.URL.Path]; a != nil {
		value = a(r)
	}
	s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	if problem, ok := value.(api.Problem); ok {
		w.WriteHeader(problem.Status)
	}
	_ = json.NewEncoder(w).Encode(value)
}

func status(at time.Time, capW, enforcedW int64) api.Status {
	return api.Status{
		Time: at, Cap: api.Cap{CapW: capW, CeilingW: capW, EnforcedW: enforcedW}, Schedule: api.Schedule{Limits: []api.NamedLimit{}, Loads: []api.Load{}},
		Roots: []api.Root{}, Managers: []api.Manager{}, Agents: []api.Agents{}, Pending: []api.Pending{}, Warnings: []api.Warning{},
	}
}

func openScripted(t *testing.T, enclaves ...api.EnclaveReadings) (*script, *browsertest.Tab) {
	s := &script{answers: map[string]answer{
		"/v1/whoami":  always(api.Account{Name: "night-shift", Role: api.RoleOperator}),
		"/v1/status":  func(*http.Request) any { return status(time.Now(), 24e6, 24e6) },
		"/v1/series":  always([]api.Sample{}),
		"/v1/history": always([]api.Entry{}),
		"/v1/jobs":    always(api.Jobs{Jobs: []api.Job{}}),
		"/v1/usage":   always(api.UsageReport{Rows: []api.UsageRow{}}),
		"/v1/limit":   always(api.LimitReport{Periods: []api.LimitPeriod{}}),
		"/v1/why":     always(api.Why{Kind: "node", Limits: []api.Limit{}}),
		"/v1/nodes":   always([]api.Node{{State: api.NodeOK}}),
		"/v1/readings": func(*http.Request) any {
			return api.Readings{Time: time.Now(), MinW: 1200, MaxW: 3100, Enclaves: append([]api.EnclaveReadings{}, enclaves...)}
		},
	}}
	server := httptest.NewServer(web.Handler(nil, s))
	t.Cleanup(server.Close)
	tab := browsertest.Open(t, server.URL+"/#token=any")
	tab.See("#cap", "24 MW")
	return s, tab
}

func previewCap(tab *browsertest.Tab, megawatts string) {
	tab.Click("#change-cap")
	tab.Fill("#change-amount", megawatts)
	tab.Fill("#change-reason", "heat"+kb.Enter)
}

func TestMapOfAHundredThousandNodes(t *testing.T) {
	t.Parallel()
	const size = 250
	var enclaves []api.EnclaveReadings
	for first := 1; first <= 100_000; first += size {
		readings := slices.Repeat([]int64{2000}, size)
		enclaves = append(enclaves, api.EnclaveReadings{
			Name: fmt.Sprintf("e%03d", len(enclaves)+1), Members: fmt.Sprintf("n[%06d-%06d]", first, first+size-1),
			States: strings.Repeat("o", size), SettingW: readings, DrawW: slices.Repeat([]*int64{&readings[0]}, size),
		})
	}
	s, tab := openScripted(t, enclaves...)
	tab.Await(`document.querySelector("#map").height > 500`)

	// The first tile's cells start under its 17-pixel label, 2 pixels each and 32 across.
	corner := browsertest.Eval[struct{ X, Y float64 }](tab, `document.querySelector("#map").getBoundingClientRect().toJSON()`)
	tab.Do(chromedp.MouseClickXY(corner.X+3*2+1, corner.Y+17+2*2+1))
	tab.See("#detail-name", "Node n000068")
	tab.Press(kb.ArrowDown + kb.ArrowRight)
	tab.See("#detail-name", "Node n000101")
	tab.Press(kb.PageDown + kb.ArrowLeft)
	tab.See("#detail-name", "Node n000250")

	tab.Fill("#subject", "n099999"+kb.Enter)
	tab.See("#detail-name", "Node n099999")
	tab.Do(chromedp.Focus(chromedp.CSS("#map")))
	tab.Press(kb.ArrowRight + kb.ArrowRight + kb.PageDown)
	tab.See("#detail-name", "Node n100000")

	tab.Do(chromedp.EmulateViewport(360, 740))
	tab.Await(`innerWidth === 360 && document.documentElement.scrollWidth <= 360`)

	s.on("/v1/why", always(api.Why{Kind: "nodes", Members: "n[099700-099763]", Limits: []api.Limit{}}))
	tab.Fill("#subject", "n[099700-099763]"+kb.Enter)
	tab.See("#map-help", "398 enclaves with none of the chosen nodes are left out")
}

func TestPageExpandsHostlistsAsTheServerDoes(t *testing.T) {
	t.Parallel()
	_, tab := openScripted(t)
	list := hostlist.Compress(strings.Fields("login n8 n9 n10 n11 n010 n099 n100 r1c2-ib r1c3-ib r2c2-ib 7 8 solo5 x9007199254740993 x9007199254740994"))
	want, err := hostlist.Expand(list)
	if err != nil {
		t.Fatal(err)
	}
	got := browsertest.Eval[[]string](tab, fmt.Sprintf(`import("/page/hostlist.js").then(m => m.expand(%q))`, list))
	if !slices.Equal(got, want) {
		t.Errorf("%s expands to %v, want %v", list, got, want)
	}
}

func TestARevokedTokensDataGoThoughThePageCannotReload(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	browsertest.Eval[bool](tab, `navigation.addEventListener("navigate", (event) => event.preventDefault()), true`)
	s.on("/v1/status", always(api.Problem{Status: http.StatusUnauthorized, Code: api.CodeUnauthorized, Message: "the token is revoked"}))
	tab.Await(`!document.querySelector("#cap").checkVisibility()`)
}

func TestOldDataIsStaleEvenWhileARootAnswers(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	tab.See("#freshness", "Live")
	s.on("/v1/status", always(status(time.Now(), 24e6, 24e6)))
	tab.See("#stale", "This page has had no new data")
	s.on("/v1/readings", always(api.Problem{Status: http.StatusServiceUnavailable, Code: api.CodeUnknown, Message: "busy"}))
	s.on("/v1/status", func(*http.Request) any { return status(time.Now(), 24e6, 24e6) })
	tab.See("#stale", "(map)")
}

func TestHiddenPageAsksForNothing(t *testing.T) {
	t.Parallel()
	_, tab := openScripted(t)
	// Headless Chromium never hides a tab, so the page is told that it is hidden.
	const setHidden = `Object.defineProperty(document, "hidden", {value: %t, configurable: true}); document.dispatchEvent(new Event("visibilitychange"))`
	browsertest.Eval[bool](tab, fmt.Sprintf(setHidden, true)+`; calls = 0; (real => { fetch = (...args) => (calls++, real(...args)) })(fetch); true`)
	tab.See("#stale", "This page has had no new data")
	if calls := browsertest.Eval[int](tab, "calls"); calls != 0 {
		t.Errorf("a hidden page made %d calls", calls)
	}
	browsertest.Eval[bool](tab, fmt.Sprintf(setHidden, false))
	tab.See("#freshness", "Live")
}

func TestChangeWithALostAnswerIsFollowedUntilEnforced(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	var tries []api.SetCap
	s.on("/v1/cap", func(r *http.Request) any {
		var request api.SetCap
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			t.Error(err)
		}
		if request.DryRun {
			return api.Saved{Revision: 7, Preview: &api.Preview{Effects: []api.Effect{}}}
		}
		if tries = append(tries, request); len(tries) == 1 {
			return api.Problem{Status: http.StatusServiceUnavailable, Code: api.CodeUnknown, Message: "the leader changed"}
		}
		want := api.SetCap{CapW: 16_100_000, Change: api.Change{RequestID: tries[0].RequestID, Reason: "heat", IfRevision: 7}}
		if request != want || request.RequestID == "" {
			t.Errorf("the page retried with %+v, want %+v", request, want)
		}
		return api.Saved{Revision: 9}
	})
	s.on("/v1/revisions/9", always(api.Progress{WaitingFor: "n[0001-0064]"}))
	previewCap(tab, "16.1")
	tab.Click("#change-confirm")
	s.on("/v1/status", func(*http.Request) any { return status(time.Now(), 16_100_000, 24e6) })
	tab.See("#progress", "saved as revision 9, and is not yet enforced. Waiting for n[0001-0064]")
	tab.See("#cap", "16.1 MW")
	tab.See("#enforced", "24 MW")
	tab.See("#enforced-note", "7.90 MW over the cap")
	s.on("/v1/revisions/9", always(api.Progress{Enforced: true}))
	tab.See("#progress", "was enforced on every node")
}

func TestAReplacedChangeIsNotCalledEnforced(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{ReplacedBy: 12}))
	s.on("/v1/history", always([]api.Entry{{Revision: 9, Time: time.Now(), ReplacedBy: 12}}))
	previewCap(tab, "16")
	tab.Click("#change-confirm")
	tab.See("#progress", "revision 12 replaced it before it took effect")
	tab.See("#history", "replaced")
}

func TestAForgottenChangeIsNotCalledEnforced(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{Forgotten: true}))
	previewCap(tab, "16")
	tab.Click("#change-confirm")
	tab.See("#progress", "no longer kept")
}

func TestWhatNoSensorHasReadIsUnknown(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t, api.EnclaveReadings{Name: "e001", Members: "n1", States: "s", SettingW: []int64{1200}, DrawW: []*int64{nil}})
	s.on("/v1/status", func(*http.Request) any {
		silent := status(time.Now(), 2000, 2000)
		silent.Usage = api.Usage{Nodes: 1, SettingW: 1200, DrawW: 1200, UnmeasuredW: 1200}
		silent.Warnings = []api.Warning{{Code: "nodes_silent", Text: "1 node does not answer"}}
		return silent
	})
	s.on("/v1/nodes", always([]api.Node{{State: api.NodeSilent, SettingW: 1200}}))
	tab.See("#draw", "unknown")
	tab.See("#draw-note", "at most 1.20 kW")
	tab.See("#trouble-count", "1 warning")
	tab.Fill("#subject", "n1"+kb.Enter)
	tab.See("#facts", "unknown")
}

func TestTenThousandCircuitsAreFoldedAndFound(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	var circuits []api.Circuit
	for row := range 100 {
		name := fmt.Sprintf("row%02d", row)
		circuits = append(circuits, api.Circuit{Name: name, LimitW: 1e6})
		for rack := range 99 {
			circuits = append(circuits, api.Circuit{Name: fmt.Sprintf("%s-%02d", name, rack), Parent: name, Depth: 1, LimitW: 9000})
		}
	}
	circuits[2].Binds, circuits[3].EnforcedW = true, 9001
	circuits[9999].Usage, circuits[9999].MarginW = api.Usage{DrawW: 8000, UnmeasuredW: 8000}, 1000
	s.on("/v1/circuits", func(*http.Request) any { return api.Circuits{Time: time.Now(), Circuits: circuits} })
	s.on("/v1/status", func(*http.Request) any {
		wired := status(time.Now(), 24e6, 24e6)
		wired.Circuits = len(circuits)
		return wired
	})
	const rows = `document.querySelectorAll("#circuits tr").length === `
	tab.Await(rows + "100")
	tab.See("#circuits tr", "1 inside not enforced")
	tab.Click("#circuits .fold button")
	tab.Await(rows + "199")
	tab.See(`[data-key="row00-01"]`, "binds")
	tab.Fill("#circuit-filter", "ROW")
	tab.See("#circuits-note", "the first 200 of 10,000")
	tab.Fill("#circuit-filter", "99-98")
	tab.See("#circuits", "at most 8.00 kW of 9.00 kW")
	tab.See("#circuits", "at least 1.00 kW")
}

func TestAPhonesFirstScreenHasTheWarningAndTheMapsOwnCount(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t, api.EnclaveReadings{Name: "e001", Members: "n[1-3]", States: "tso", SettingW: make([]int64, 3), DrawW: make([]*int64, 3)})
	s.on("/v1/status", func(*http.Request) any {
		troubled := status(time.Now(), 24e6, 24e6)
		troubled.Usage, troubled.Warnings = api.Usage{Nodes: 3, Throttled: 2}, []api.Warning{{Text: "root 2 is missing"}}
		return troubled
	})
	tab.Do(chromedp.EmulateViewport(360, 640))
	tab.See("#alarm", "root 2 is missing")
	tab.Await(`document.querySelector("#alarm").getBoundingClientRect().bottom < 640`)
	tab.See("#throttled", "1")
}

func TestIdleNodesThatAreChosenStandOutOnTheMap(t *testing.T) {
	t.Parallel()
	idle := []int64{1200, 1200}
	s, tab := openScripted(t, api.EnclaveReadings{Name: "e001", Members: "n[1-2]", States: "oo", SettingW: idle, DrawW: []*int64{&idle[0], &idle[1]}})
	s.on("/v1/why", always(api.Why{Kind: "nodes", Members: "n2", Limits: []api.Limit{}}))
	tab.Fill("#subject", "n[2]"+kb.Enter)
	// Cells are 18 pixels, under a label of 17.
	tab.Await(`(([grey, picked]) => grey[2] - grey[0] < 20 && picked[2] - picked[0] > 100 && picked[3] > 120)(
		[9, 27].map(x => document.querySelector("#map").getContext("2d").getImageData(x, 26, 1, 1).data))`)
}

func TestConfirmingShowsThatItIsUnderWay(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{Enforced: true}))
	previewCap(tab, "16")
	tab.See("#change-confirm", "16 MW")
	s.on("/v1/cap", always(api.Problem{Status: http.StatusServiceUnavailable, Code: api.CodeNotLeader}))
	tab.Click("#change-confirm")
	tab.See("#change-busy", "Saving")
	s.on("/v1/cap", always(api.Saved{Revision: 9}))
	tab.See("#progress", "was enforced")
}

func TestTheHistoryOfAPeriodIsReadableOnAPhone(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/history", func(r *http.Request) any {
		since, _ := time.Parse(time.RFC3339, r.URL.Query().Get("since"))
		return []api.Entry{{Time: time.Now(), Actor: "the cluster", Summary: fmt.Sprintf("asked for the last %.0f hours", time.Since(since).Hours())}}
	})
	tab.Do(chromedp.EmulateViewport(360, 640), chromedp.Focus(chromedp.CSS("#history-hours")))
	tab.Press("2") // for "24 hours"; the browser would forget it if a second key came late
	tab.See("#history", "the last 24 hours")
	tab.Await(`document.querySelector("#history .text").clientWidth > 300`)
}

func TestHealthNamesTheVersionsThatRun(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/status", func(*http.Request) any {
		mixed := status(time.Now(), 24e6, 24e6)
		mixed.Roots = []api.Root{{ID: 1, State: api.RootLeader, Version: "2.0"}, {ID: 2, State: api.RootMissing}}
		mixed.Managers, mixed.Agents = []api.Manager{{ID: 1, Version: "2.0"}}, []api.Agents{{Version: "1.0", Nodes: 9000}, {Version: "2.0", Nodes: 600}}
		return mixed
	})
	tab.See("#versions", "Version 1.0: 9,000 nodes.")
	tab.See("#versions", "Version 2.0: 1 root, 1 manager, 600 nodes.")
}

func TestTheLimitThatBindsIsListedFirstAtItsPresentValue(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/status", func(*http.Request) any {
		limited := status(time.Now(), 24e6, 24e6)
		limited.Loads = []api.Load{{Name: "cooling"}}
		limited.Limits = []api.NamedLimit{
			{Name: "heat", LimitW: 22e6, NowW: 22e6, State: api.LimitInEffect},
			{Name: "night", LimitW: 18e6, NowW: 19e6, State: api.LimitLeaving, Binds: true, RampWPerMin: 1e6},
		}
		return limited
	})
	tab.See("#schedule tr", "19.00 MW")
	tab.See("#schedule tr", "ramping up, binds")
}
