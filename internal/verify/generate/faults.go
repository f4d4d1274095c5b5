package generate

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/verify/scenario"
)

// card is one kind of fault on one kind of target.
type card struct {
	kind    scenario.TargetKind
	event   scenario.Event // its action, and the options that tell it from other cards
	between bool           // a cut names its other side
	forever bool
}

// deck holds every action and option on every kind of target that takes it, in a
// fixed but mixed order.
var deck = func() (deck []card) {
	for kind := scenario.TargetNodes; kind <= scenario.TargetAllManagers; kind++ {
		add := func(c card) {
			c.kind = kind
			deck = append(deck, c)
		}
		add(card{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskKept}})
		add(card{event: scenario.Event{Do: scenario.Pause}})
		add(card{event: scenario.Event{Do: scenario.Degrade}})
		for _, oneWay := range []bool{false, true} {
			add(card{event: scenario.Event{Do: scenario.Cut, OneWay: oneWay}, between: true})
			add(card{event: scenario.Event{Do: scenario.Cut, OneWay: oneWay}})
		}
		for _, rate := range []float64{-scenario.MaxDrift, scenario.MaxDrift, scenario.StoppedClock} {
			if rate != scenario.StoppedClock || kind != scenario.TargetNodes {
				add(card{event: scenario.Event{Do: scenario.Drift, Rate: rate}})
			}
		}
		if isRoot(kind) && kind != scenario.TargetAllRoots {
			add(card{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskOld}})
			add(card{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskEmpty}})
		}
		if kind == scenario.TargetNodes || kind == scenario.TargetManager || kind == scenario.TargetFollower {
			add(card{event: scenario.Event{Do: scenario.Kill, Disk: scenario.DiskKept}, forever: true})
		}
	}
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}()

func isRoot(kind scenario.TargetKind) bool {
	return scenario.TargetRoot <= kind && kind <= scenario.TargetAllRoots
}

// faults deals cards from where the seed before left off, so that a few
// consecutive seeds use the whole deck.
func (g *generator) faults(seed uint64, count int) {
	lostForever := map[scenario.TargetKind]bool{}
	for i := range uint64(count) {
		c := deck[(seed*uint64(count)+i)%uint64(len(deck))]
		e := c.event
		e.Target = []scenario.Target{g.target(c.kind)}
		e.At = g.moment()
		e.For = min(g.span(100*time.Millisecond, pick(g, 500*time.Millisecond, 2500*time.Millisecond, 7*time.Second)), g.stormEnd-e.At)
		g.vary(&e, c)
		if c.forever && !lostForever[c.kind] {
			lostForever[c.kind], e.For = true, 0
			if isRoot(c.kind) {
				// Roots that restart need every other root, unless a majority stayed up.
				e.At = g.Duration - calm/2
			}
		}
		g.Events = append(g.Events, e)
	}
}

// vary draws the options that a card leaves open.
func (g *generator) vary(e *scenario.Event, c card) {
	switch {
	case e.Do == scenario.Degrade:
		e.Loss, e.Duplicate = pick(g, 0.01, 0.1, 0.4), pick(g, 0.01, 0.3)
		e.Delay, e.Jitter = g.span(time.Millisecond, 200*time.Millisecond), g.span(time.Millisecond, 300*time.Millisecond)
	case c.between:
		others := []scenario.TargetKind{scenario.TargetAllRoots, scenario.TargetLeader, scenario.TargetNodes}
		if isRoot(c.kind) || c.kind == scenario.TargetNodes {
			others = []scenario.TargetKind{scenario.TargetAllManagers, scenario.TargetManager, scenario.TargetEnclaveManager}
		}
		e.From = []scenario.Target{g.target(pick(g, others...))}
		if c.kind == scenario.TargetLeader {
			e.From = append(e.From, g.target(scenario.TargetFollower))
		}
	case e.Disk == scenario.DiskOld || e.Disk == scenario.DiskEmpty:
		// Other faults may hold up a root's recovery for any time, so the whole
		// run loses only a minority of disks.
		if g.lostDisks++; g.lostDisks > g.Machine.Roots/2 {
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
