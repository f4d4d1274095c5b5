// Package generate draws scenarios from a seed: the named days, or a workload with
// operators' requests and a schedule of faults. Every schedule stays within what the
// promises assume, and expects an outcome only where no other is possible.
package generate

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/scenario"
)

// Limits on Options, which keep the result within what the lab reads.
const (
	maxNodes     = 100_000
	maxCount     = 200 // of faults, moves or operators
	minDuration  = 5 * time.Second
	maxDuration  = time.Hour
	maxNodeHours = 5000

	// calm is the end of a run that no fault reaches into, so that the auditor
	// has a healthy 10 s in which to judge the recovery.
	calm = 12 * time.Second

	// minFaultyDuration leaves time for faults before the calm.
	minFaultyDuration = calm + 12*time.Second
)

// Options say what to draw. The same options always give the same scenario.
type Options struct {
	Seed       uint64
	Nodes      int
	Duration   time.Duration
	Workload   Workload
	Device     string // as datasheet.Parse takes it, or MixedDevices; by default ideal
	FollowJobs bool
	Operators  int // who change caps and floors, at the same instants and between them
	Moves      int
	Circuits   bool // the machine has some, and operators change their limits too
	Faults     int
	Case       Case
}

func (o *Options) check() error {
	switch {
	case o.Nodes < scenario.MinEnclave || o.Nodes > maxNodes:
		return fmt.Errorf("nodes must be from %d to %d, not %d", scenario.MinEnclave, maxNodes, o.Nodes)
	case o.Duration < minDuration || o.Duration > maxDuration:
		return fmt.Errorf("the duration must be from %s to %s, not %s", minDuration, maxDuration, o.Duration)
	case float64(o.Nodes)*o.Duration.Hours() > maxNodeHours:
		return fmt.Errorf("%d nodes for %s would give too large a file: ask for at most %d node-hours", o.Nodes, o.Duration, maxNodeHours)
	case min(o.Operators, o.Moves, o.Faults) < 0 || max(o.Operators, o.Moves, o.Faults) > maxCount:
		return fmt.Errorf("operators, moves and faults must each be from 0 to %d", maxCount)
	case o.Duration < minFaultyDuration && (o.Faults > 0 || o.Case != NoCase):
		return fmt.Errorf("faults need a duration of %s or more, so that recovery can be judged: lengthen it, or ask for no faults", minFaultyDuration)
	case workloads[o.Workload] == nil:
		return fmt.Errorf("unknown workload %.40q", o.Workload)
	case o.Case != NoCase && cases[o.Case] == nil:
		return fmt.Errorf("unknown case %.40q", o.Case)
	}
	return nil
}

// generator is a scenario in the making.
type generator struct {
	scenario.Scenario
	rng *rand.Rand

	stormEnd  time.Duration // when the last drawn fault is lifted, at the latest
	lostDisks int
}

func newGenerator(name string, duration time.Duration, seed, stream uint64) *generator {
	return &generator{
		Scenario: scenario.Scenario{Name: name, Duration: duration},
		rng:      rand.New(rand.NewPCG(seed, stream)), stormEnd: duration - calm,
	}
}

// Scenario draws jobs, requests and faults.
func Scenario(o Options) (*scenario.Scenario, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	g := newGenerator(fmt.Sprintf("%s-%d", o.Workload, o.Seed), o.Duration, o.Seed, 0)
	g.machine(o.Nodes, o.FollowJobs)
	if err := g.equip(o.Device); err != nil {
		return nil, err
	}
	g.workload(o.Workload)
	if o.Case != NoCase {
		cases[o.Case](g)
	}
	limitChanges := 0
	if o.Circuits {
		g.drawCircuits(numbers(1, o.Nodes), 1)
		limitChanges = o.Operators
	}
	g.limitChanges(2 * limitChanges) // faults and moves are aimed at these
	g.faults(o.Seed, o.Faults)
	g.limitChanges(limitChanges) // and these at faults
	g.operators(o.Operators)
	g.moves(o.Moves)
	sortEvents(g.Events)
	g.expectLimits()
	g.expectMoves()
	return &g.Scenario, nil
}

func sortEvents(events []scenario.Event) {
	slices.SortStableFunc(events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
}

// machine draws a machine like Halcyon, in at most 1,000 agent processes.
func (g *generator) machine(nodes int, followJobs bool) {
	m := scenario.NewMachine(nodes, 0)
	m.FollowJobs = followJobs
	m.NodesPerProcess = (nodes + 999) / 1000
	m.EnclaveSize = min(max(nodes/pick(g, 8, 10, 12), scenario.MinEnclave), pick(g, 192, 256, 384))
	m.Roots = pick(g, 3, 5)
	m.Managers = min(max(m.Enclaves()/2, 2), 20)
	g.Machine = m
}

func pick[T any](g *generator, choices ...T) T { return choices[g.rng.IntN(len(choices))] }

func (g *generator) chance(p float64) bool { return g.rng.Float64() < p }

// span draws a whole number of milliseconds from low to high.
func (g *generator) span(low, high time.Duration) time.Duration {
	return (low + time.Duration(g.rng.Int64N(int64(max(high-low, 0))+1))).Truncate(time.Millisecond)
}

func (g *generator) watts(low, high power.Watts) power.Watts {
	return low + power.Watts(g.rng.Int64N(int64(high-low)+1))
}

// neighbours draws a run of some consecutive nodes: at least one, and at most a share of them.
func (g *generator) neighbours(nodes []int, share float64) []int {
	count := 1 + g.rng.IntN(max(int(share*float64(len(nodes))), 1))
	return nodes[g.rng.IntN(len(nodes)-count+1):][:count]
}

func numbers(first, count int) []int {
	nodes := make([]int, count)
	for i := range nodes {
		nodes[i] = first + i
	}
	return nodes
}
