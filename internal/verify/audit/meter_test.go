package audit

import (
	"math"
	"strings"
	"testing"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// meteredRun is a tight run whose 320 kW are the ceiling under a cap of 400 kW, with other loads of 60 kW.
func meteredRun(t *testing.T) run {
	r := tightRun(t)
	r.Scenario.Machine.Cap = 400_000
	r.Scenario.Machine.Meter = &scenario.Meter{Sample: time.Second, OtherMost: 100_000, OtherRise: 40_000, Other: []scenario.Step{{Power: 60_000}}}
	r.ceilingFrom(0, 320_000)
	return r
}

// ceilingFrom gives the lines from a revision on a ceiling.
func (r run) ceilingFrom(revision uint64, ceiling power.Watts) {
	for i := range r.Ledger {
		if line := &r.Ledger[i]; line.Revision >= revision {
			line.Cap, line.Ceiling = 400_000, &ceiling
		}
	}
}

func TestAMeteredRunIsScoredAgainstTheTrueOtherLoads(t *testing.T) {
	report := meteredRun(t).judge()
	s, near := report.Scores, func(x, y float64) bool { return math.Abs(x-y) < 0.01 }
	if !report.OK || !near(s.MarginPct, 5) || !near(s.FeedUsePct, 95) || !near(s.MisplacedPct, 100*20/340.0) || s.OwedPct != 0 {
		t.Errorf("%v, with %+v and %+v", report.Err(), s, s.MeterScores)
	}
}

func TestWhatBreaksAMeteredRun(t *testing.T) {
	other := func(r run, watts power.Watts, length time.Duration) {
		m := r.Scenario.Machine.Meter
		m.Other = append(m.Other, scenario.Step{At: 10 * time.Second, Power: watts}, scenario.Step{At: 10*time.Second + length, Power: 60_000})
	}
	lower := func(r run, cutAfter int64) {
		r.ceilingFrom(r.books(10*second, 0, 192_000, 64_000, 64_000), 304_000)
		r.set(1, nodes, 10*second+cutAfter, 2*runLength, 1900)
	}
	for name, c := range map[string]struct {
		broken string
		spoil  func(run)
	}{
		"a second at the cap":         {"", func(r run) { other(r, 80_000, time.Second) }},
		"a second over it":            {"feed", func(r run) { other(r, 80_100, time.Second) }},
		"a peak within a fit second":  {"", func(r run) { other(r, 99_000, time.Second/2) }},
		"a lower ceiling met in time": {"", func(r run) { lower(r, 5*second) }},
		"a lower ceiling met late":    {"cap", func(r run) { lower(r, 6*second) }},
		"a higher ceiling left unused": {"reuse", func(r run) {
			r.ceilingFrom(r.books(5*second, 0, 192_000, 64_000, 64_000), 335_000)
		}},
		"a ledger that rises over the ceiling": {"cap", func(r run) {
			r.ceilingFrom(r.books(5*second, 0, 192_000, 64_000, 65_000), 320_000)
		}},
		"a cap with no room for other_most": {"cap_change", func(r run) {
			r.ask(setCap(291_000), 29*second, r.books(29*second, 291_000, 192_000, 64_000, 64_000)).DoneUS = nil
		}},
		"an excess in a fault of the meter": {"feed", func(r run) {
			other(r, 90_000, 2*time.Second)
			r.Faults = append(r.Faults, record.Fault{Do: scenario.MeterFault, FromUS: zero, ToUS: zero + runLength})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := meteredRun(t)
			c.spoil(r)
			report := r.judge()
			var broken []string
			for _, key := range report.Keys() {
				if !report.Promises[key].OK {
					broken = append(broken, string(key))
				}
			}
			if first, _, _ := strings.Cut(strings.Join(broken, " "), " "); first != c.broken {
				t.Errorf("it broke %v", broken)
			}
		})
	}
}
