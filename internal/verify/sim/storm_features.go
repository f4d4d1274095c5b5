package sim

import (
	"slices"
	"time"

	"wattlease/internal/root/state"
)

// features are what a mixed seed draws, each independently of the rest. A new feature of the product needs only a row here.
var features = []feature{
	{name: "idle quarantines", oneIn: 6, begin: (*storm).catchIdleDevices, events: quarantineActs, settle: (*storm).demandEndOfTrials},
	{name: "circuits", oneIn: 3, layout: drawCircuits, prepare: (*storm).allowForCircuits, events: circuitActs},
	{name: "holds", oneIn: 3, layout: drawHolds, prepare: (*storm).allowForHolds, events: []act{(*storm).hangNode, (*storm).hangNode, (*storm).setHold}},
	{name: "changes of roots", oneIn: 3, alsoOfSite: true, layout: drawFiveRoots, begin: (*storm).keepResizing},
	{name: "four or six roots", oneIn: 2, alsoOfSite: true, layout: drawOneMoreRoot},
	{name: "reboots of roots", oneIn: 3, alsoOfSite: true, prepare: func(s *storm) { s.rebooting = true }, events: []act{(*storm).crashRoot}},
	{name: "recoveries", oneIn: 5, alsoOfSite: true, events: []act{(*storm).takeBackupOrRecover}},
	{name: "disobedience", oneIn: 3, events: []act{(*storm).disobeyForAWhile}, settle: (*storm).demandEndOfTrials},
	{name: "leaving nodes", oneIn: 2, events: []act{(*storm).move, (*storm).shuttle, (*storm).addOrRemove, (*storm).reshape}},
	{name: "switching", oneIn: 4, begin: (*storm).switchSomeOff, events: switchingActs},
	{name: "limits and loads", oneIn: 4, events: []act{(*storm).changeLimits}},
	{name: "jobs with ranges", oneIn: 4, begin: (*storm).startJobsWithRanges, settle: (*storm).endRangesInHalls},
	{name: "leaving halls", oneIn: 2, siteEvents: []siteFault{(*siteStorm).leaveAndRejoin, (*siteStorm).leaveAndRejoin, (*siteStorm).leaveByForce}},
	{name: "gpu", oneIn: 6, layout: withUsualDevice("gpu")},
	{name: "closed ports", oneIn: 3, prepare: (*storm).refuseKnocks},
}

func drawCircuits(w *world, l *layout) { l.genesis.Circuits = w.drawWiring(l, len(l.nodes)-1) }

func drawFiveRoots(_ *world, l *layout) { l.roots = 5 }

func drawOneMoreRoot(_ *world, l *layout) { l.roots++ }

func (s *storm) allowForCircuits() { s.wired = true }

func (s *storm) allowForHolds() { s.holding = true }

// refuseKnocks has the ports of dead processes refuse them, and sometimes a firewall those of one manager that runs.
func (s *storm) refuseKnocks() {
	walled := pick(s.world, nil, nil, s.managers[0].self())
	s.refuses = func(p *process) bool { return hasEnded(p) || p == walled }
}

func (s *storm) keepResizing() {
	s.resizing = true
	s.resize(s.rng)
}

func (s *storm) crashRoot(*node) {
	s.takeDown(pick(s.world, s.leader(), s.follower()).self(), s.duration())
}

func (s *storm) takeBackupOrRecover(n *node) {
	pick(s.world, s.backUpOrRestore, s.backUpOrRestore, s.loseMostDisks)(n)
}

// disobeyForAWhile leaves the device on trial if the storm lasts long enough.
func (s *storm) disobeyForAWhile(n *node) {
	if !n.disobeys && !n.unpowered {
		s.lasting(s.longDuration(), s.disobey(n))
	}
}

// demandEndOfTrials gives each mended device a job that tests it. Where no limit has room for that, an operator clears it.
func (s *storm) demandEndOfTrials() {
	for _, n := range s.world.nodes {
		if n.wasFaulty {
			s.setDemand(n, highest)
		}
	}
	s.run(2*s.delays() + forgivingLimit)
	s.freeHeldWatts() // of a machine that was replaced while it disobeyed
	ended := func() bool {
		s.clearMended()
		return !slices.ContainsFunc(s.world.nodes, s.isOnTrial)
	}
	if !s.await(quarantineLimit, ended) {
		s.fail("reuse", "a device that obeys again is still in quarantine after %v: %s", quarantineLimit, s.potentials())
	}
}

// isOnTrial asks the roots about a machine with no lease, whose agent hears of no clearing.
func (s *storm) isOnTrial(n *node) bool {
	if n.unpowered || n.agent == nil || !n.agent.OnTrial() {
		return false
	}
	untested := func(stray state.Stray) bool { return stray.Untested() > 0 || stray.OnTrial && stray.Overdraw != 0 } // its probation comes first
	_, served := n.reserve(s.log.state)
	return served != nil || slices.ContainsFunc(s.log.state.StraysOf(n.name), untested)
}

// endRangesInHalls is needed since a site is judged by whether all its nodes get their highest settings.
func (s *storm) endRangesInHalls() {
	if !s.isHall {
		return
	}
	for i := range mostRangedJobs {
		s.ask(state.Request{Kind: state.EndJob, Name: rangedJob(i)})
	}
}

func (s *storm) changeLimits(*node) {
	pick(s.world, s.changeSchedule, s.changeSchedule, s.changeLimit, func() { s.limitCircuit(s.span(0, 8*time.Second)) })()
}

func (*siteStorm) leaveByForce(h *watchedHall) {
	h.ask(state.Request{Kind: state.LeaveSite, Force: true})
}

// FeaturesOf names what a seed draws of the features, if it is a mixed one.
func FeaturesOf(seed uint64) (names []string) {
	if !isMixedSeed(seed) {
		return nil
	}
	for _, f := range featuresFor(seed) {
		if f.siteEvents == nil || drawsSite(seed) {
			names = append(names, f.name)
		}
	}
	if drawsSite(seed) {
		names = slices.Insert(names, 0, "site")
	}
	return names
}
