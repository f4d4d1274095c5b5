package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// dayOfDeepDips swings the machine by 157 kW, or by 103 kW under a cap of 640 kW.
func dayOfDeepDips(t *testing.T, limit power.Watts) *scenario.Scenario {
	day, err := scenario.Parse(fmt.Appendf(nil, dayOfDips, "inband", "power: [[0s, 3000W], [6s, 1500W]], period: 7s"))
	if err != nil {
		t.Fatal(err)
	}
	day.Machine.Cap, day.Machine.Feed = limit, limit
	return day
}

func TestSwingsWithinABandCostNothing(t *testing.T) {
	t.Parallel()
	for _, limit := range []power.Watts{640_000, 800_000} {
		free := playUnderBand(t, dayOfDeepDips(t, limit), 0, 0).Scores.MisplacedPct
		if banded := playUnderBand(t, dayOfDeepDips(t, limit), 60_000, 200_000).Scores.MisplacedPct; banded > free+0.2 {
			t.Errorf("under a cap of %v, %.2f%% is misplaced within a band, and %.2f%% with no ramp", limit, banded, free)
		}
	}
}

func TestIrregularSwingsWithinABandCostNothing(t *testing.T) {
	t.Parallel()
	irregular := func(limit power.Watts) *scenario.Scenario {
		day := dayOfDeepDips(t, limit)
		job := &day.Jobs[slices.IndexFunc(day.Jobs, func(j scenario.Job) bool { return j.Period > 0 })]
		job.Power, job.Period = job.Power[:1], 0
		for at, k := 6*time.Second, 1; at < day.Duration; at, k = at+4*time.Second+time.Duration(k*k%7)*1500*time.Millisecond, k+1 {
			job.Power = append(job.Power, scenario.Step{At: at, Power: 1500}, scenario.Step{At: at + time.Second, Power: 3000})
		}
		return day
	}
	for _, limit := range []power.Watts{640_000, 800_000} {
		free := playUnderBand(t, irregular(limit), 0, 0).Scores.MisplacedPct
		if banded := playUnderBand(t, irregular(limit), 60_000, 200_000).Scores.MisplacedPct; banded > free+0.2 {
			t.Errorf("under a cap of %v, %.2f%% is misplaced within a band, and %.2f%% with no ramp", limit, banded, free)
		}
	}
}

// n1 and n2 swing by less than the band, but by more than it with n4's draw, if that were taken to have ended.
func TestASilenceThatCostsNoLeaseTakesNothingFromABand(t *testing.T) {
	s := newScript(t, 3, ample)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 600, Band: 2000})
	s.wait(3 * time.Second)
	dip := func() {
		s.demand(1200, 1200)
		s.wait(time.Second)
		s.demandEverywhere(highest)
	}
	dip()
	s.wait(time.Second)
	s.lasting(2*time.Second, s.impose(&rule{match: traffic(s.node(4).self(), nil, wire.KindReport), loss: 1}))
	s.wait(1500 * time.Millisecond)
	dip()
	s.wait(5 * time.Second)
	if s.settings() < 4*highest-100 {
		t.Errorf("the settings came back to %v", s.settings())
	}
}

// The first dip may end before a cut can land, so the first 12 s are not judged.
func TestSwingsBeyondABandAreCutDownToIt(t *testing.T) {
	t.Parallel()
	const rate, band = power.Rate(60_000), 60 * power.Kilowatt
	for _, limit := range []power.Watts{640_000, 800_000} {
		low, steepest := math.Inf(1), power.Watts(0)
		for _, sample := range playUnderBand(t, dayOfDeepDips(t, limit), rate, band).Series[12*time.Second/audit.SamplePeriod:] {
			low = min(low+float64(rate)*audit.SamplePeriod.Minutes(), float64(sample.Draw))
			steepest = max(steepest, sample.Draw-power.Watts(low))
		}
		if steepest > band+rate.Over(6) || steepest < band*3/4 {
			t.Errorf("under a cap of %v, the draw rose by %v beyond the rate, with a band of %v", limit, steepest, band)
		}
	}
}

// The new leader cannot hear e002 as n1 and n2 dip, so it must neither take that enclave to draw nothing, nor let a deeper dip pass.
func TestANewLeaderSetsADipAgainstTheBandThoughAnEnclaveIsUnheard(t *testing.T) {
	const band = 2000
	for _, dip := range []power.Watts{1400, 3800} {
		t.Run(dip.String(), func(t *testing.T) {
			s := newScriptABandAboveADip(t, band)
			repair := s.lose(func(_, _ *process, m wire.Message) bool {
				summary, ok := m.(*wire.Summary)
				return ok && summary.Enclave == "e002"
			})
			s.leader().down()
			s.wait(600 * time.Millisecond)
			checkDipWhileUnheard(t, s, dip, band, repair)
		})
	}
}

// The manager of n3 and n4 is replaced, and its successor has heard only n3 when n1 and n2 dip.
func TestADipIsSetAgainstTheBandThoughASuccessorHasHeardOnlySomeNodes(t *testing.T) {
	const band = 2000
	for _, dip := range []power.Watts{1400, 3800} {
		t.Run(dip.String(), func(t *testing.T) {
			s := newScriptABandAboveADip(t, band)
			repair := s.lose(func(_, _ *process, m wire.Message) bool {
				report, ok := m.(*wire.Report)
				return ok && report.Node == "n4"
			})
			s.managerFor(s.world.nodes[3]).down()
			s.wait(600 * time.Millisecond)
			checkDipWhileUnheard(t, s, dip, band, repair)
		})
	}
}

func newScriptABandAboveADip(t *testing.T, band power.Watts) *script {
	s := newScript(t, 3, ample)
	s.save(state.Request{Kind: state.SetRamp, Ramp: 600, Band: band})
	s.wait(3 * time.Second)
	s.demand(1200, 1200) // a first dip takes the allowance down to a band above it
	s.wait(time.Second)
	s.demandEverywhere(highest)
	s.wait(time.Second)
	return s
}

// checkDipWhileUnheard dips n1 and n2, and wants only what passes the band to be held back afterwards.
func checkDipWhileUnheard(t *testing.T, s *script, dip, band power.Watts, repair func()) {
	s.demand(1900-dip/2, 1900-dip/2)
	s.wait(200 * time.Millisecond)
	repair()
	s.wait(time.Second)
	s.demandEverywhere(highest)
	s.wait(5 * time.Second)
	if want := 4*highest - max(dip-band, 0); s.settings() < want-100 || s.settings() > want+300 {
		t.Errorf("the settings came back to %v, and not %v", s.settings(), want)
	}
}
