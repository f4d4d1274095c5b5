package web_test

import (
	"net/http"
	"testing"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/testutil/browsertest"
)

func TestALimitWithNoRampIsNotCalledRamping(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/status", func(*http.Request) any {
		limited := status(time.Now(), 24e6, 24e6)
		limited.Limits = []api.NamedLimit{{Name: "dr", LimitW: 18e6, NowW: 18e6, State: api.LimitApproaching, Binds: true}}
		return limited
	})
	tab.See("#schedule tr", "about to start, binds")
}

func TestThePlotTellsTheMeasuredDrawFromItsBound(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.on("/v1/series", always([]api.Sample{{UnixMS: time.Now().UnixMilli(), DrawW: 20e6, UnmeasuredW: 5e6}}))
	tab.See("#plot .u-series:nth-child(2)", "15.00 MW")
	tab.See("#plot .u-series:nth-child(3)", "20.00 MW")
}

func TestASlowFeedThatHasFailedIsTriedAgainSoon(t *testing.T) {
	t.Parallel()
	_, tab := openScripted(t)
	tries := browsertest.Eval[int](tab, `import("/page/feed.js").then(({Feed}) => new Promise((resolve) => {
		let tries = 0;
		new Feed("hourly", 3600000, async () => { if (++tries === 1) throw new Error("down"); resolve(tries) }, () => {}).refresh();
	}))`)
	if tries != 2 {
		t.Errorf("it loaded at try %d", tries)
	}
}

func TestARackOverItsLimitHasARedBar(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	rack := api.Circuit{Name: "rack1", LimitW: 20_000, Standing: api.Disobeyed, Usage: api.Usage{DrawW: 30_000}}
	s.on("/v1/circuits", func(*http.Request) any { return api.Circuits{Time: time.Now(), Circuits: []api.Circuit{rack}} })
	s.onStatus(func(wired *api.Status) { wired.Circuits = 1 })
	tab.See("#circuits .bad", "draws 150% of its limit")
	tab.Await(`(style => style.getPropertyValue("--bar") === style.getPropertyValue("--red"))(getComputedStyle(document.querySelector(".gauge")))`)
}

func TestALimitThatHasYetToStartIsNotSaidToBePassed(t *testing.T) {
	t.Parallel()
	s, tab := openScripted(t)
	s.onStatus(func(early *api.Status) {
		early.CeilingW, early.BindingLimit, early.Standing, early.Approaching = 18e6, "dr", api.Over, true
	})
	tab.See("#enforced-note.muted", "falling on schedule, for limit dr")
}
