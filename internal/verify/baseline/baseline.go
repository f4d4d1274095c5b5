// Package baseline models the controllers that wattlease is compared with. They
// follow the style of published ones and are not replicas. Every doubt goes in
// their favour: they have no network, no faults, and writes that land at once.
package baseline

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// Controller is a way to divide the cap that polls.
type Controller struct {
	Name string
	// Poll is how often it divides watts among nodes; 0 for a fixed, equal split.
	Poll time.Duration
	// Rebalance is how often it divides the cap among enclaves, which keep their
	// share in between; 0 to treat the machine as one.
	Rebalance  time.Duration
	Priorities bool
}

// Controllers are the models in the comparison.
var Controllers = []Controller{
	{Name: "equal split"},
	{Name: "1 s poller", Poll: time.Second},
	{Name: "3 s and 9 s poller with priorities", Poll: 3 * time.Second, Rebalance: 9 * time.Second, Priorities: true},
	{Name: "1 s poller with priorities", Poll: time.Second, Priorities: true},
}

// Tuning is how a poller guesses a node's want from its sensor.
type Tuning struct {
	Margin power.Watts // above the draw of a node that is not throttled
	Raise  power.Watts // above the draw of one that is
	Peak   bool        // heed every reading since the last poll, not just the newest
}

// Result is how a controller did with one tuning.
type Result struct {
	Tuning
	audit.Scores
}

// Best tries a grid of tunings on the scenario itself, and returns the one that
// misplaces the least. No real controller could be tuned with such hindsight.
func (c Controller) Best(s *scenario.Scenario) (Result, error) {
	var best Result
	for i, tuning := range c.tunings(&s.Machine) {
		scored, err := audit.Score(c.Play(s, tuning))
		if err != nil {
			return best, err
		}
		if i == 0 || scored.Scores.MisplacedPct < best.MisplacedPct {
			best = Result{tuning, scored.Scores}
		}
	}
	return best, nil
}

func (c Controller) tunings(m *scenario.Machine) []Tuning {
	if c.Poll == 0 {
		return []Tuning{{}}
	}
	var all []Tuning
	for _, margin := range []power.Watts{0, 50, 150, 400} {
		for _, raise := range []power.Watts{200, 600, m.Max} {
			all = append(all, Tuning{margin, raise, false}, Tuning{margin, raise, true})
		}
	}
	return all
}
