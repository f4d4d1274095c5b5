package generate

import (
	"errors"
	"slices"
	"time"

	"wattlease/internal/verify/scenario"
)

// Case names a sequence of events that chance would seldom draw.
type Case string

// The cases.
const (
	NoCase Case = "none"

	// Blackout saves a lowering that one manager cannot hear of, then kills every root.
	Blackout Case = "blackout"

	// ManagersRestart kills every manager for longer than any lease lasts.
	ManagersRestart Case = "managers-restart"
)

// A case takes the end of the storm for itself, so that no drawn fault blunts it.
var cases = map[Case]func(*generator){
	Blackout: func(g *generator) {
		const outage = 6 * time.Second
		at, floors := g.reserve(outage), g.Machine.FirstFloors()
		g.addFault(at, scenario.Cut, outage, g.target(scenario.TargetEnclaveManager)).From = []scenario.Target{allRoots}
		g.Events = append(g.Events, scenario.Event{At: at, Do: scenario.SetCap, Cap: floors + (g.Machine.Cap-floors)/3})
		g.addFault(at+100*time.Millisecond, scenario.Kill, outage-100*time.Millisecond, allRoots)
	},
	ManagersRestart: func(g *generator) {
		const outage = 5 * time.Second
		g.addFault(g.reserve(outage), scenario.Kill, outage, allManagers)
	},
}

// reserve takes time from the end of the storm, and returns when it starts.
func (g *generator) reserve(length time.Duration) time.Duration {
	start := g.stormEnd - length
	g.stormEnd = start - promptly
	return start
}

// KillEvery adds a kill at every multiple of period: of each manager in turn, and
// between them of the root leader. Each comes back after a third of the period.
func KillEvery(s *scenario.Scenario, period time.Duration) error {
	if period < time.Second || period >= s.Duration {
		return errors.New("the time between kills must be 1s or more, and shorter than the run")
	}
	for i := 0; time.Duration(i+1)*period < s.Duration; i++ {
		target := leader
		if i%2 == 0 {
			target = scenario.Target{Kind: scenario.TargetManager, N: 1 + i/2%s.Machine.Managers}
		}
		s.Events = append(slices.Clip(s.Events), scenario.Event{
			At: time.Duration(i+1) * period, Do: scenario.Kill, Target: []scenario.Target{target},
			For: (period / 3).Truncate(time.Millisecond), Disk: scenario.DiskKept,
		})
	}
	sortEvents(s.Events)
	return nil
}
