package sim

import (
	"testing"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/overview"
	"wattlease/internal/root/state"
)

func chillersAt(watts, fallback power.Watts) state.Request {
	return state.Request{
		Kind: state.SetLoad, Name: "chillers", Watts: watts, Terms: state.LoadTerms{TTL: new(int64(600)), Fallback: &fallback},
		Meter: state.Metered{ByReader: true, Watts: 100, Other: 100, Stands: 4000},
	}
}

func TestAHallsReaderWaitsForTheHallsThatItsLoadMayCut(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	lowering := func() int64 { return overview.DescribeDraw(s.east.log.state, nil, 0).LoweringMS }
	own := lowering()
	s.east.ask(chillersAt(400, hallBase))
	s.until("the reader allows for the site", func() bool { return lowering() > overview.DescribeDraw(s.log.state, nil, 0).LoweringMS })
	s.east.ask(chillersAt(400, 400))
	s.until("the hall can pay for its load itself", func() bool { return lowering() == own })
}

func TestASiteLeavesAHallsMarginOutOfItsDraw(t *testing.T) {
	s := newSiteScript(t, "ideal", 0)
	s.east.ask(chillersAt(400, 600))
	s.until("the site counts the load, and knows what it draws", func() bool {
		sc := &s.log.state.Schedule
		return sc.Loaded == 400 && sc.Loads[0].WithoutMargin(sc.Window) == 100
	})
}
