package generate

import (
	"time"

	"wattlease/internal/verify/scenario"
)

// Targets that the days' faults name.
var (
	leader      = scenario.Target{Kind: scenario.TargetLeader}
	follower    = scenario.Target{Kind: scenario.TargetFollower}
	allRoots    = scenario.Target{Kind: scenario.TargetAllRoots}
	allManagers = scenario.Target{Kind: scenario.TargetAllManagers}
)

func managerOf(enclave string) scenario.Target {
	return scenario.Target{Kind: scenario.TargetEnclaveManager, Enclave: enclave}
}

func nodeRange(first, last int) scenario.Target {
	return scenario.Target{Nodes: numbers(first, last-first+1)}
}

// addFault returns the event, for the caller to set its options at once.
func (g *generator) addFault(at time.Duration, do scenario.Action, length time.Duration, target ...scenario.Target) *scenario.Event {
	e := scenario.Event{At: at, Do: do, Target: target, For: length}
	if do == scenario.Kill {
		e.Disk = scenario.DiskKept
	}
	g.Events = append(g.Events, e)
	return &g.Events[len(g.Events)-1]
}
