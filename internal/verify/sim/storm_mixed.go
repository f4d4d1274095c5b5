package sim

import (
	"hash/crc64"
	"math/rand/v2"
	"strings"
	"time"
)

// FirstMixedSeed and the seeds after it, up to FirstResizingSeed, have no one subject. Each draws any of the features, so that every two meet.
const FirstMixedSeed = 100_000_000_000

func isMixedSeed(seed uint64) bool { return FirstMixedSeed <= seed && seed < FirstResizingSeed }

// featureTime is the part of a mixed storm in which the features' events come.
const featureTime = 12 * time.Second

// feature is a part of the product that a mixed seed may use. Every function is optional, and is called for the
// seed's cluster, or for each of its halls. A feature has random numbers of its own, which follow from its name.
// So a new one changes neither which others a seed has, nor the story of any seed that does not draw it.
type feature struct {
	name       string
	oneIn      int  // how rare it is
	alsoOfSite bool // it concerns only roots, so a site has it as well as its halls. Its events then get no node

	layout     func(*world, *layout) // changes the cluster before it exists
	prepare    func(*storm)          // comes before any process starts
	begin      func(*storm)          // comes as the storm begins
	events     []act                 // a few of these come during the storm, mostly for one node that all features share
	siteEvents []siteFault           // the same for one hall, if the seed has a site
	settle     func(*storm)          // comes once the faults have ended, and before full service is demanded

	rng *rand.Rand
}

func streamOf(seed uint64, name string) *rand.Rand {
	return rand.New(rand.NewPCG(seed, crc64.Checksum([]byte(name), crc64.MakeTable(crc64.ECMA))))
}

func drawsSite(seed uint64) bool { return isLoadedSeed(seed) || streamOf(seed, "site").IntN(2) == 0 }

// drawnFeatures are those of one seed.
type drawnFeatures []feature

func drawFeatures(seed uint64, table []feature) (drawn drawnFeatures) {
	for _, f := range table {
		if f.rng = streamOf(seed, f.name); f.rng.IntN(f.oneIn) == 0 {
			drawn = append(drawn, f)
		}
	}
	return drawn
}

// drawing has all that do draws come from the feature's own numbers.
func (f feature) drawing(w *world, do func()) {
	shared := w.rng
	w.rng = f.rng
	do()
	w.rng = shared
}

// each calls do for the features that a cluster has.
func (all drawnFeatures) each(w *world, isSite bool, do func(f feature)) {
	for _, f := range all {
		if !isSite || f.alsoOfSite {
			f.drawing(w, func() { do(f) })
		}
	}
}

func (all drawnFeatures) shape(w *world, l layout) layout {
	all.each(w, l.genesis.IsSite, func(f feature) {
		if f.layout != nil {
			f.layout(w, &l)
		}
	})
	return l
}

func (all drawnFeatures) prepare(s *storm) {
	all.each(s.world, s.genesis.IsSite, func(f feature) {
		if f.prepare != nil {
			f.prepare(s)
		}
	})
}

func (all drawnFeatures) begin(s *storm) {
	anyNode := s.anyNode
	if s.genesis.IsSite {
		anyNode = func() *node { return nil }
	}
	focus := anyNode()
	all.each(s.world, s.genesis.IsSite, func(f feature) {
		if f.begin != nil {
			f.begin(s)
		}
		if len(f.events) > 0 {
			f.scatter(s, func() { pick(s.world, f.events...)(s, pick(s.world, focus, focus, anyNode())) })
		}
	})
}

func (all drawnFeatures) beginAtSite(s *siteStorm) {
	all.begin(s.storm)
	for _, h := range s.halls {
		all.begin(h.storm)
	}
	focus := pick(s.world, s.halls...)
	all.each(s.world, false, func(f feature) {
		if len(f.siteEvents) > 0 {
			f.scatter(s.storm, func() { pick(s.world, f.siteEvents...)(s, focus) })
		}
	})
}

func (all drawnFeatures) settle(s *storm) {
	all.each(s.world, s.genesis.IsSite, func(f feature) {
		if f.settle != nil {
			f.settle(s)
		}
	})
}

// scatter has an event come a few times.
func (f feature) scatter(s *storm, event func()) {
	for range pick(s.world, 1, 2, 4) {
		s.soon(s.span(0, featureTime), func() { f.drawing(s.world, event) })
	}
}

// runMixed plays the usual storm of a cluster or of a site, with the seed's features beside it.
func runMixed(seed uint64, trace Trace) (failure *Failure) {
	drawn := featuresFor(seed)
	if drawsSite(seed) {
		return runMixedSite(seed, drawn, trace)
	}
	s := &storm{checker: newChecker(newWorld(seed, func(w *world) layout { return drawn.shape(w, drawLayout(w, false, false)) }))}
	s.trace, s.verbose = trace.To, trace.Messages && trace.To != nil
	s.playsOn = true
	defer s.conclude(&failure)
	s.note("the features are: %s", strings.Join(FeaturesOf(seed), ", "))
	drawn.prepare(s)
	s.drawConditions()
	s.drawStarving(seed)
	if s.startAll(); !s.await(reuseLimit, s.serving) {
		s.fail("reuse", "a healthy cluster did not start")
	}
	drawn.begin(s)
	s.runThroughFeatures(s.runStorm)
	s.heal()
	if drawn.settle(s); s.holding {
		s.freeHeldWatts()
	}
	s.demandMachinesFound(nil)
	s.demandRecovery()
	return nil
}

func runMixedSite(seed uint64, drawn drawnFeatures, trace Trace) (failure *Failure) {
	s := newSiteStorm(seed, trace, drawn, func(w *world) (halls []layout) {
		for range pick(w, 2, 2, 3) {
			halls = append(halls, drawn.shape(w, drawHall(w)))
		}
		return halls
	})
	s.playsOn = true
	defer s.conclude(&failure)
	s.note("the features are: %s", strings.Join(FeaturesOf(seed), ", "))
	drawn.prepare(s.storm)
	for _, h := range s.halls {
		drawn.prepare(h.storm)
	}
	s.assemble(s.drawSiteConditions())
	drawn.beginAtSite(s)
	s.runThroughFeatures(s.runSiteStorm)
	s.healAll()
	drawn.settle(s.storm)
	for _, h := range s.halls {
		drawn.settle(h.storm)
	}
	s.demandSiteRecovery()
	return nil
}

// runThroughFeatures plays a storm, at any time among the features' events.
func (s *storm) runThroughFeatures(runStorm func()) {
	end := s.now.Add(featureTime)
	s.run(s.span(0, featureTime/2))
	runStorm()
	s.run(max(end.Sub(s.now), 0))
}
