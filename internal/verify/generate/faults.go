package generate

import (
	"math/rand/v2"
	"time"

	"wattlease/internal/verify/scenario"
)

// faultKind is one kind of fault on one kind of target.
type faultKind struct {
	kind    scenario.TargetKind
	event   scenario.Event // its action, and the options that tell it from others
	between bool           // a cut names its other side
	forever bool           // it is never lifted
}

// allFaults holds every action and option on every kind of target that takes it, in a
// fixed but mixed order.
var allFaults = func() (all []faultKind) {
	for kind := scenario.TargetNodes; kind <= scenario.TargetAllManagers; kind++ {
		add := func(c faultKind) {
			c.kind = kind
			all = append(all, c)
		}
		add(faultKind{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskKept}})
		add(faultKind{event: scenario.Event{Do: scenario.Pause}})
		add(faultKind{event: scenario.Event{Do: scenario.Degrade}})
		for _, oneWay := range []bool{false, true} {
			add(faultKind{event: scenario.Event{Do: scenario.Cut, OneWay: oneWay}, between: true})
			add(faultKind{event: scenario.Event{Do: scenario.Cut, OneWay: oneWay}})
		}
		for _, rate := range []float64{-scenario.MaxDrift, scenario.MaxDrift, scenario.StoppedClock} {
			if rate != scenario.StoppedClock || kind != scenario.TargetNodes {
				add(faultKind{event: scenario.Event{Do: scenario.Drift, Rate: rate}})
			}
		}
		if kind.IsRoot() && kind != scenario.TargetAllRoots {
			add(faultKind{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskOld}})
			add(faultKind{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskEmpty}})
		}
		if kind == scenario.TargetNodes || kind == scenario.TargetManager || kind == scenario.TargetFollower {
			add(faultKind{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskKept}, forever: true})
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}()

// faults takes the next count of allFaults after those of the seed before, so that a few
// consecutive seeds use them all.
func (g *generator) faults(seed uint64, count int) {
	lostForever := map[scenario.TargetKind]bool{}
	for i := range uint64(count) {
		c := allFaults[(seed*uint64(count)+i)%uint64(len(allFaults))]
		e := c.event
		e.Target = []scenario.Target{g.target(c.kind)}
		e.At = g.moment()
		e.For = min(g.span(100*time.Millisecond, pick(g, 500*time.Millisecond, 2500*time.Millisecond, 7*time.Second)), g.stormEnd-e.At)
		g.vary(&e, c)
		if c.forever && !lostForever[c.kind] {
			lostForever[c.kind], e.For = true, 0
			if c.kind.IsRoot() {
				// Roots that restart need every other root, unless a majority stayed up.
				e.At = g.Duration - calm/2
			}
		}
		g.Events = append(g.Events, e)
	}
}

// vary draws the options that a faultKind leaves open.
func (g *generator) vary(e *scenario.Event, c faultKind) {
	switch {
	case e.Do == scenario.Degrade:
		e.Loss, e.Duplicate = pick(g, 0.01, 0.1, 0.4), pick(g, 0.01, 0.3)
		e.Delay, e.Jitter = g.span(time.Millisecond, 200*time.Millisecond), g.span(time.Millisecond, 300*time.Millisecond)
	case c.between:
		others := []scenario.TargetKind{scenario.TargetAllRoots, scenario.TargetLeader, scenario.TargetNodes}
		if c.kind.IsRoot() || c.kind == scenario.TargetNodes {
			others = []scenario.TargetKind{scenario.TargetAllManagers, scenario.TargetManager, scenario.TargetEnclaveManager}
		}
		e.From = []scenario.Target{g.target(pick(g, others...))}
		if c.kind == scenario.TargetLeader {
			e.From = append(e.From, g.target(scenario.TargetFollower))
		}
	case e.Disk == scenario.DiskOld || e.Disk == scenario.DiskEmpty:
		// Other faults may hold up a root's recovery for any time, so the whole
		// run loses only a minority of disks.
		g.lostDisks++
		if g.lostDisks > g.Machine.Roots/2 {
			e.Disk = scenario.DiskKept
		}
	case e.Do == scenario.Drift && e.Rate != scenario.StoppedClock:
		e.For = g.stormEnd - e.At
	case !c.forever && g.chance(0.25):
		e.Target = append(e.Target, g.target(pick(g, scenario.TargetLeader, scenario.TargetEnclaveManager)))
	}
}

// moment draws a time in the storm: often just after a big job's end or another
// event, while watts or enclaves are changing hands.
func (g *generator) moment() time.Duration {
	at, soon := g.span(time.Second, g.stormEnd-time.Second), g.span(0, pick(g, 30*time.Millisecond, 600*time.Millisecond))
	aimed := at
	if g.chance(0.2) {
		aimed = g.Jobs[0].End + soon
	} else if len(g.Events) > 0 && g.chance(0.4) {
		aimed = pick(g, g.Events...).At + soon
	}
	if aimed < g.stormEnd-time.Second {
		return aimed
	}
	return at
}

func (g *generator) target(kind scenario.TargetKind) scenario.Target {
	m := &g.Machine
	switch {
	case kind == scenario.TargetNodes:
		return scenario.Target{Nodes: g.neighbours(numbers(1, m.Nodes), pick(g, 0.02, 0.3))}
	case kind == scenario.TargetRoot:
		return scenario.Target{Kind: kind, N: 1 + g.rng.IntN(m.Roots)}
	case kind == scenario.TargetEnclaveManager && !m.FollowJobs: // otherwise any enclave may have ended
		return scenario.Target{Kind: kind, Enclave: m.EnclaveOf(1 + g.rng.IntN(m.Nodes/2))}
	case kind == scenario.TargetManager || kind == scenario.TargetEnclaveManager:
		return scenario.Target{Kind: scenario.TargetManager, N: 1 + g.rng.IntN(m.Managers)}
	}
	return scenario.Target{Kind: kind}
}
