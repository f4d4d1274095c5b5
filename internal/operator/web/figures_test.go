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
