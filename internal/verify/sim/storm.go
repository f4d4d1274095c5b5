package sim

import (
	"cmp"
	"io"
	"runtime/debug"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/protocol/wire"
)

// forGood is the length of a fault that only healing ends.
const forGood = time.Hour

// Trace says what a run prints as it goes.
type Trace struct {
	To       io.Writer // nil for nothing
	Messages bool      // every message and write, not only faults, entries and changed settings
}

// storm is one seed's faults, and the operators who work through them.
type storm struct {
	*checker
	wired      bool // it has circuits, or its operators add some
	isHall     bool
	healed     bool
	lifts      []func() // end the faults that are on
	backups    [][]byte
	rearranged bool // machines were changed or the roots restored, so some may have to be found
	recovered  bool // the roots were restored, or a loss was accepted
	resizing   bool // roots are removed and added
	rebooting  bool // a root that is killed may lose its ticket
	repairing  bool // the operator's repairs have begun
	mix
}

// FirstOddSeed and the seeds after it look for rare misses of reuse. They draw no device that has
// a name, and go on changing demands after the storm.
const FirstOddSeed = 1_000_000_000_000

// Run plays one seed: a tiny cluster goes through a storm of faults and requests,
// is healed, and must then use its whole cap again. It returns nil if all held.
func Run(seed uint64, trace Trace) (failure *Failure) {
	if isMixedSeed(seed) {
		return runMixed(seed, trace)
	}
	if isMeterSeed(seed) {
		return runMetered(seed, trace)
	}
	if isSiteSeed(seed) {
		return runSite(seed, trace)
	}
	draw := func(w *world) layout { return drawLayout(w, Wired(seed), seed >= FirstOddSeed) }
	if seed >= FirstRampSeed {
		draw = drawRampLayout
	}
	if isPartSeed(seed) {
		draw = withParts(draw)
	}
	if isHoldSeed(seed) {
		draw = withHolds(draw)
	}
	if isResizingSeed(seed) {
		draw = withFiveRoots(draw)
	}
	s := &storm{checker: newChecker(newWorld(seed, draw)), wired: Wired(seed), rebooting: isRebootSeed(seed)}
	s.holding = isHoldSeed(seed)
	s.trace, s.verbose = trace.To, trace.Messages && trace.To != nil
	s.playsOn = true
	defer s.conclude(&failure)
	for _, n := range s.world.nodes {
		s.note("%s takes %d to %d W on a device that is %v", n, n.sheet.Min, n.sheet.Max, datasheet.Spec(n.sheet.Device))
	}
	for _, c := range s.genesis.Circuits {
		s.note("%s limits %s to %d W", c.Name, c.Nodes, c.Limit)
	}
	s.drawConditions()
	s.drawStarving(seed)
	if s.holding && seed >= FirstRealSeed {
		if s.fitGuards(); FirstUncappedSeed <= seed && seed < FirstPartSeed {
			s.drawUncapped()
		}
	} else if !s.genesis.HasHolds() && seed < FirstBandSeed { // or it could not be created, or get its band
		s.drawUpgrade(seed)
	}
	if seed >= FirstRampSeed {
		s.runUnderRamp(seed)
		return nil
	}
	s.startAll()
	if s.chance(0.95) && !s.await(reuseLimit, s.serving) {
		s.fail("reuse", "a healthy cluster did not start")
	}
	s.runDrawnKind(seed)
	s.heal()
	s.demandMachinesFound(nil)
	s.demandRecovery()
	if seed >= FirstOddSeed {
		s.varyDemands()
	}
	return nil
}

// conclude must be deferred by whatever plays a seed. A panic counts as the seed's failure.
func (s *storm) conclude(failure **Failure) {
	if r := recover(); r != nil {
		s.fail("panic", "%v\n%s", r, debug.Stack())
	} else {
		s.close()
	}
	*failure = cmp.Or(s.failure, s.miss)
}

// runDrawnKind draws the kind of storm, and plays it.
func (s *storm) runDrawnKind(seed uint64) {
	switch kind, half := s.rng.IntN(10), drawHalfKind(seed); {
	case s.holding:
		s.runStormWithHolds(seed)
	case isJobRangeSeed(seed):
		s.startJobsWithRanges()
		s.runStorm()
	case isResizingSeed(seed):
		s.drawResizing(seed)
		s.runStorm()
	case isCopySeed(seed):
		s.runStormWithCopy()
	case drawsDisobedience(seed):
		s.runDisobedience()
	case drawsFalling(seed):
		s.runFallingCeiling()
	case half == halfAlone && len(s.managers) > 1:
		s.runHalfFailure()
	case half == halfInStorm && len(s.managers) > 1:
		s.runStormWithHalfFailure()
	case kind == 0 && len(s.managers) > 1:
		s.runSingleFailure()
	case kind <= 2:
		s.runStormWithFaultyNode()
	case kind == 3 && len(s.managers) > 1:
		s.runKnownRace()
	case drawsSchedule(seed):
		s.runStormWithSchedule()
	case drawsSwitching(seed):
		s.runStormWithSwitching()
	case drawsCopy(seed):
		s.runStormWithCopy()
	default:
		s.drawResizing(seed)
		s.runStorm()
	}
}

// varyDemands changes demands on a healed cluster, at times that find its nodes at any stage of their probes.
func (s *storm) varyDemands() {
	for range 3 {
		s.run(s.span(0, 2*reuseLimit))
		s.drawDemands()
		s.demandRecovery()
	}
}

// drawConditions draws what holds for the whole run. Each seed leaves out most kinds of
// fault and request, so that the rest meet each other more often.
func (s *storm) drawConditions() {
	s.latency = pick(s.world, 100*time.Microsecond, time.Millisecond, 3*time.Millisecond)
	syncTime, worst := pick(s.world, time.Millisecond, time.Millisecond, 10*time.Millisecond), s.chance(0.6)
	for _, r := range s.roots {
		r.syncTime = syncTime
	}
	for _, p := range s.processes {
		if worst {
			p.setDrift(worstDrift(p))
		} else {
			p.setDrift(pick(s.world, -maxDrift, 0, maxDrift))
		}
	}
	s.drawDemands()
	s.mix = mix{some(s.world, faults), some(s.world, acts)}
	if s.chance(0.5) {
		s.mix = pick(s.world, mixes...)
	}
	if s.wired {
		s.mixInCircuits()
	}
}

// worstDrift makes leases last long, and their grantors reclaim them early.
func worstDrift(p *process) float64 {
	if p.role == wire.RoleNode {
		return -maxDrift
	}
	return maxDrift
}

func (s *storm) drawDemands() {
	for _, n := range s.world.nodes {
		s.setDemand(n, pick(s.world, lowest, highest, highest, s.watts(lowest, highest)))
	}
}

// runStorm aims chains of faults at one node, and scatters other faults and acts anywhere.
func (s *storm) runStorm() {
	s.run(s.span(0, 400*time.Millisecond))
	length := pick(s.world, 2*time.Second, 6*time.Second, 7*time.Second, 11*time.Second)
	if s.chance(0.3) {
		s.degradeAll(length)
	}
	s.starveRoots(length)
	s.starveManagers(length)
	focus := s.anyNode()
	for range 1 + s.rng.IntN(2) {
		s.soon(s.span(0, length/4), func() { s.chainFaults(focus, 1+s.rng.IntN(6)) })
	}
	for range pick(s.world, 0, 2, 6, 12) {
		s.soon(s.span(0, length), func() { pick(s.world, s.acts...)(s, pick(s.world, focus, s.anyNode())) })
	}
	for range pick(s.world, 0, 0, 2, 5) {
		s.soon(s.span(0, length), func() { pick(s.world, s.faults...)(s, pick(s.world, focus, s.anyNode())) })
	}
	s.run(length)
}

func (s *storm) anyNode() *node { return pick(s.world, s.world.nodes[:len(s.nodes)-1]...) }

// soon runs f after a while, unless the storm is over by then.
func (s *storm) soon(d time.Duration, f func()) {
	s.after(d, func() {
		if !s.healed {
			f()
		}
	})
}

// lasting lifts a fault after a while, or else when the storm ends.
func (s *storm) lasting(d time.Duration, lift func()) {
	i := len(s.lifts)
	s.lifts = append(s.lifts, lift)
	s.soon(d, func() {
		s.lifts[i] = func() {}
		lift()
	})
}

func (s *storm) heal() {
	s.note("the faults end")
	s.healed, s.upgradedAt = true, 0
	for _, lift := range s.lifts {
		lift()
	}
	s.lifts = nil
	s.drawDemands()
}
