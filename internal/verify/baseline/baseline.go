// Package baseline models the controllers that wattlease is compared with. They
// follow the style of published ones and are not replicas. They drive the same devices as
// wattlease, and raise a node only into watts that have settled. Every other doubt goes in
// their favour: they have no network and no faults, and a poll always finds a fresh sample.
package baseline

import (
	"errors"
	"slices"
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
	// Ceilings take the place of the cap behind a meter; see Under.
	Ceilings []Ceiling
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
	Margin float64 // of its range, above the draw of a node that is not throttled
	Raise  float64 // of its range, above the setting of one that is
	Memory int     // it heeds the highest reading of this many polls' time; 0 for the newest alone
	Band   float64 // of its range: under a budget of writes, no smaller change is worth one
}

// The values that Best tries.
var (
	margins  = []float64{0, 0.01, 0.025, 0.08, 0.2}
	raises   = []float64{0.1, 0.3, 1}
	memories = []int{0, 1, 2, 4, 8}
	bands    = []float64{0.003, 0.01, 0.03, 0.08, 0.2}
)

// Result is how a controller did with one tuning.
type Result struct {
	Tuning
	audit.Scores
}

// Loss returns the score by which controllers are compared on a scenario, and its key: the work
// lost if any job is synchronous, and otherwise the energy misplaced.
func Loss(s *scenario.Scenario, scores *audit.Scores) (key string, loss float64) {
	if s.Synchronous() {
		return "work_lost_pct", scores.WorkLostPct
	}
	return "misplaced_pct", scores.MisplacedPct
}

// Best tunes a controller on the scenario itself for the least Loss. No real controller
// could be tuned with such hindsight.
func (c Controller) Best(s *scenario.Scenario) (Result, error) {
	if s.Machine.Meter != nil && len(c.Ceilings) == 0 {
		return Result{}, errors.New("behind a meter the models need the ceilings of a run; give its record")
	}
	best := Tuning{Margin: 0.025, Raise: 0.3}
	if hasBudgets(&s.Machine) {
		best.Band = 0.03
	}
	scored, err := audit.Score(c.Play(s, best))
	if err != nil {
		return Result{}, err
	}
	if c.Poll == 0 {
		return Result{best, scored.Scores}, nil
	}
	best, err = descend(best, func(t Tuning) (float64, error) { return c.loss(s, t, scored.Jobs) })
	if err != nil {
		return Result{}, err
	}
	if scored, err = audit.Score(c.Play(s, best)); err != nil {
		return Result{}, err
	}
	return Result{best, scored.Scores}, nil
}

// loss plays one tuning. The jobs come from the audit of another: their due work is the
// same for all, so the work lost needs no further audit.
func (c Controller) loss(s *scenario.Scenario, t Tuning, jobs []audit.JobScore) (float64, error) {
	p := c.play(s, t)
	if s.Synchronous() {
		for i := range jobs {
			jobs[i].Work = p.demand.Work(i)
		}
		return audit.WorkLostPct(jobs), nil
	}
	scored, err := audit.Score(p.Record)
	if err != nil {
		return 0, err
	}
	return scored.Scores.MisplacedPct, nil
}

// descend changes one value of a tuning at a time, until no change of one loses less.
func descend(best Tuning, loss func(Tuning) (float64, error)) (_ Tuning, err error) {
	losses := map[Tuning]float64{}
	try := func(t Tuning) {
		if _, tried := losses[t]; tried || err != nil {
			return
		}
		if losses[t], err = loss(t); losses[t] < losses[best] {
			best = t
		}
	}
	try(best)
	for before := 0; len(losses) > before; {
		before = len(losses)
		for _, memory := range memories {
			try(Tuning{best.Margin, best.Raise, memory, best.Band})
		}
		for _, margin := range margins {
			try(Tuning{margin, best.Raise, best.Memory, best.Band})
		}
		for _, raise := range raises {
			try(Tuning{best.Margin, raise, best.Memory, best.Band})
		}
		for i := 0; best.Band > 0 && i < len(bands); i++ {
			try(Tuning{best.Margin, best.Raise, best.Memory, bands[i]})
		}
	}
	return best, err
}

// WithoutPriorities returns the scenario with every job normal, which is the fair ground
// for a controller that knows no priorities.
func WithoutPriorities(s *scenario.Scenario) *scenario.Scenario {
	plain := *s
	plain.Jobs = slices.Clone(s.Jobs)
	for i := range plain.Jobs {
		plain.Jobs[i].Priority = power.Normal
	}
	return &plain
}
