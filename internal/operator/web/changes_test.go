package web_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"wattlease/internal/operator/api"
)

func TestACapOnARampIsShownWhereItHasGotTo(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/status", func(*http.Request) any {
		falling := status(time.Now(), 24e6, 19e6)
		falling.CeilingW, falling.CapRampAtW, falling.FallingToW = 19e6, 19e6, 18e6
		return falling
	})
	tab.See("#cap", "19.00 MW")
	tab.See("#cap-note", "falling to 18 MW")
	tab.Click("#change-cap")
	tab.See("#change-now", "It is 19.00 MW now, and falling to 18 MW. A new cap ends that ramp at once.")
}

func TestAChangeThatMayBeSavedStaysInDoubtAtASecondConfirmation(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	previewCap(tab, "16")
	tab.See("#change-confirm", "16 MW")
	refusal := api.Problem{Status: http.StatusForbidden, Code: api.CodeForbidden, Message: "first refusal"}
	tries := 0
	s.on("/v1/cap", func(*http.Request) any {
		if tries++; tries == 1 {
			return api.Problem{Status: http.StatusGatewayTimeout, Code: api.CodeUnknown}
		}
		return refusal
	})
	tab.Click("#change-confirm")
	tab.See("#change-problem", "may or may not be saved; the history will show. first refusal")
	s.on("/v1/cap", always(api.Problem{Status: refusal.Status, Code: refusal.Code, Message: "second refusal"}))
	tab.Click("#change-confirm")
	tab.See("#change-problem", "may or may not be saved; the history will show. second refusal")
}

func TestAnEnforcedChangeThatARecoveryLosesIsNoLongerCalledEnforced(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/cap", always(api.Saved{Revision: 9, Preview: &api.Preview{Effects: []api.Effect{}}}))
	s.on("/v1/revisions/9", always(api.Progress{Enforced: true}))
	previewCap(tab, "16")
	tab.Click("#change-confirm")
	tab.See("#progress", "was enforced")
	s.on("/v1/revisions/9", always(api.Progress{ReplacedBy: 20, Lost: true}))
	tab.See("#progress", "lost it in a recovery")
}

func TestTheLimitOfTheCircuitChosenBeforeCannotBeChanged(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/why", always(api.Why{Kind: "circuit", Members: "n1", Circuit: &api.Circuit{Name: "rack1", LimitW: 9000}, Limits: []api.Limit{}}))
	tab.Fill("#subject", "rack1"+kb.Enter)
	tab.See("#detail-name", "Circuit rack1")
	s.on("/v1/why", always(api.Problem{Status: http.StatusServiceUnavailable, Code: api.CodeNotLeader}))
	tab.Await(`!document.querySelector("#change-limit").hidden`)
	tab.Fill("#subject", "rack2"+kb.Enter)
	tab.Await(`document.querySelector("#change-limit").hidden`)
}
