package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// FirstSiteSeed and the seeds after it, up to FirstHoldSeed, draw a site above two or three halls.
const FirstSiteSeed = 300_000_000_000

func isSiteSeed(seed uint64) bool { return FirstSiteSeed <= seed && seed < FirstHoldSeed }

// siteStorm is one seed's faults of a site and of its links. Each hall has a storm of its own beside those.
type siteStorm struct {
	*storm // of the site's roots, with no checker of its own
	halls  []*watchedHall
}

// siteFault harms a hall's way to the site, or changes what the two have agreed.
type siteFault func(s *siteStorm, h *watchedHall)

var siteFaults = []siteFault{
	(*siteStorm).cutLink, (*siteStorm).cutLink, (*siteStorm).spoilLink, (*siteStorm).flapLink, (*siteStorm).cutLeaders, (*siteStorm).loseLoanCuts,
	(*siteStorm).harmLeader, (*siteStorm).harmLeader, (*siteStorm).killSite, (*siteStorm).harmSiteDisks, (*siteStorm).recoverSite,
	(*siteStorm).lowerSiteCap, (*siteStorm).lowerSiteCap, (*siteStorm).anySiteCap, (*siteStorm).changeBase, (*siteStorm).changeBase,
	(*siteStorm).leaveAndRejoin, (*siteStorm).shiftBetweenHalls, (*siteStorm).shiftBetweenHalls, (*siteStorm).deafenManager,
}

func newSiteStorm(seed uint64, trace Trace, drawn drawnFeatures, draw func(*world) []layout) *siteStorm {
	site := newUniverse(seed).newCluster("site/", func(w *world) layout { return drawn.shape(w, siteLayout(3, 0, power.Max)) })
	site.trace, site.verbose = trace.To, trace.Messages && trace.To != nil
	s := &siteStorm{storm: &storm{checker: &checker{world: site}}}
	for i, l := range draw(site) {
		name := fmt.Sprint("h", i+1)
		h := &watchedHall{storm: &storm{checker: newChecker(site.newCluster(name+"/", func(*world) layout { return l }))}, name: name}
		h.isHall, h.holding, h.wired = true, l.genesis.HasHolds(), len(l.genesis.Circuits) > 0
		s.halls = append(s.halls, h)
	}
	newSiteChecker(site, s.halls)
	return s
}

func drawHall(w *world) layout {
	l := tinyLayout("n", 3, 2, 2, pick(w, 1, 2, 2), 0)
	if w.drawHardware(&l, false); w.chance(0.7) {
		l.genesis.Cap = l.extremes().Max
	}
	l.snapshotAfter = pick(w, 0, 2000)
	return l
}

func drawHalls(w *world) (halls []layout) {
	holds := w.chance(0.3)
	for range pick(w, 2, 2, 3) {
		draw := func(w *world) layout {
			l := drawHall(w)
			if w.chance(0.15) {
				drawCircuits(w, &l)
			}
			return l
		}
		if holds && w.chance(0.7) {
			draw = withHolds(draw)
		}
		halls = append(halls, draw(w))
	}
	return halls
}

func runSite(seed uint64, trace Trace) (failure *Failure) {
	s := newSiteStorm(seed, trace, nil, drawHalls)
	s.playsOn = true
	defer s.conclude(&failure)
	if s.assemble(s.drawSiteConditions()); s.chance(0.15) {
		s.runOneLoss()
	} else {
		s.runSiteStorm()
	}
	s.demandSiteRecovery()
	if s.failure == nil && s.chance(0.25) {
		pick(s.world, s.runSiteDisobedience, s.runForcedParting)(pick(s.world, s.halls...))
		s.healAll()
		s.demandSiteOrder()
	}
	return nil
}

// drawSiteConditions draws what holds for the whole run, and returns the halls' first bases.
func (s *siteStorm) drawSiteConditions() (bases []power.Watts) {
	for _, h := range s.halls {
		h.drawConditions()
		h.holding = h.holding || s.chance(0.1) // its first hold then comes while it borrows
		all := h.extremes()
		bases = append(bases, pick(s.world, all.Min, s.watts(all.Min, (all.Min+all.Max)/2), s.watts(all.Min, (all.Min+all.Max)/2)))
		s.genesis.Cap += s.watts(bases[len(bases)-1], all.Max)
	}
	s.snapshotAfter = pick(s.world, 0, 2000)
	for _, r := range s.roots {
		r.setDrift(pick(s.world, maxDrift, maxDrift, 0, -maxDrift))
	}
	s.impose(&rule{match: s.across, delay: s.millis(0, 2, 2, 50, 150)})
	return bases
}

// runSiteDisobedience has a device ignore its grants, and demands that the site calls no lowering enforced that the devices pass.
func (s *siteStorm) runSiteDisobedience(h *watchedHall) {
	n := h.world.nodes[0]
	if _, saved := n.reserve(h.log.state); saved == nil || n.unpowered || n.guard != nil {
		return
	}
	obey := h.disobey(n)
	defer obey()
	if !s.await(loweringLimit, func() bool { return s.log.state.Overdraws().Machines > 0 }) { // it has its highest setting anyway
		return
	}
	s.run(s.span(0, time.Second))
	pick(s.world, s.changeBase, s.harmLeader, s.cutLink)(h)
	limit := s.watts(s.log.state.LowestCap(), max(s.log.state.Cap, s.log.state.LowestCap()))
	q := s.ask(state.Request{Kind: state.SetCap, Watts: limit})
	s.run(loweringLimit)
	site := s.log.state
	if q.answered && q.result.Refusal == nil && site.Enforced(q.result.Revision) && site.Cap == limit {
		own := h.log.state
		if least := site.Floors() - site.Enclave(h.name).Hall.Floors() + own.Floors() + own.Overdraws().SetAside; least > limit {
			s.fail("cap_change", "a cap of %d W is called enforced, though the bases and a device that disobeys take %d W", limit, least)
		}
	}
}

// runForcedParting has a hall leave without the site's word, or behind a cut. Its operator then joins it again.
func (s *siteStorm) runForcedParting(h *watchedHall) {
	pick(s.world, s.changeBase, s.harmLeader, s.cutLink, s.lowerSiteCap)(h)
	s.run(s.span(0, time.Second))
	h.ask(state.Request{Kind: state.LeaveSite, Force: true})
	s.run(loweringLimit)
}

// assemble starts every cluster by itself, and then brings the running halls under the site.
func (s *siteStorm) assemble(bases []power.Watts) {
	s.startAll()
	for _, h := range s.halls {
		h.startAll()
	}
	for i, h := range s.halls {
		if !s.await(reuseLimit, h.serving) || !s.admit(h.world, h.name, bases[i]) {
			s.fail("reuse", "%s did not join a healthy site", h.name)
		}
	}
}

// runSiteStorm aims most faults at one hall, and lets many follow each other closely.
func (s *siteStorm) runSiteStorm() {
	s.run(s.span(0, 3*time.Second))
	s.copyDisks(nil)
	length, focus, mix := pick(s.world, 3*time.Second, 7*time.Second, 12*time.Second), pick(s.world, s.halls...), some(s.world, siteFaults)
	var at time.Duration
	for range pick(s.world, 2, 4, 8, 16) {
		at = pick(s.world, s.span(0, length), at+s.span(0, 20*time.Millisecond), at+s.span(0, 2*time.Second))
		h := pick(s.world, focus, focus, pick(s.world, s.halls...))
		s.soon(at, func() { pick(s.world, mix...)(s, h) })
		if s.chance(0.5) {
			h.soon(max(at+s.span(-time.Second, time.Second)/pick[time.Duration](s.world, 1, 100), 0), h.strike)
		}
	}
	s.run(length + pick(s.world, 0, 0, loweringLimit))
}

// strike makes one of the faults and acts that any cluster meets.
func (h *watchedHall) strike() {
	switch n := h.anyNode(); {
	case h.holding && h.chance(0.5):
		pick(h.world, h.hangNode, h.setHold)(n)
	case h.chance(0.5):
		pick(h.world, h.faults...)(h.storm, n)
	default:
		pick(h.world, h.acts...)(h.storm, n)
	}
}

// runOneLoss demands that no lease runs out when a hall loses its site in one way or another, or is parted from it.
func (s *siteStorm) runOneLoss() {
	s.run(s.span(3*time.Second, 6*time.Second))
	h := pick(s.world, s.halls...)
	killLeader := func(s *siteStorm, h *watchedHall) {
		s.takeDown(pick(s.world, s.leader(), h.leader()).self(), s.duration())
	}
	pick[siteFault](s.world, (*siteStorm).cutLink, (*siteStorm).cutLink, (*siteStorm).flapLink, (*siteStorm).spoilLink, (*siteStorm).cutLeaders,
		(*siteStorm).killSite, killLeader, (*siteStorm).changeBase, (*siteStorm).leaveAndRejoin)(s, h)
	s.await(15*time.Second, func() bool {
		for _, h := range s.halls {
			if i := slices.IndexFunc(h.world.nodes, (*node).lapsed); i >= 0 {
				s.fail("floor_drops", "the lease of %s in %s ran out", h.world.nodes[i], h.name)
			}
		}
		return false
	})
}

func (s *siteStorm) link(h *watchedHall) matcher {
	return s.between(processesOf(h.roots), processesOf(s.roots), false)
}

func (s *siteStorm) cutLink(h *watchedHall) {
	s.cut(s.duration(), processesOf(h.roots), processesOf(s.roots))
}

func (s *siteStorm) cutLeaders(h *watchedHall) {
	s.cut(s.duration(), []*process{h.leader().self()}, []*process{s.leader().self()})
}

func (s *siteStorm) spoilLink(h *watchedHall) {
	r := s.roughRule(s.link(h))
	r.delay = s.millis(0, 0, 300, 700, 1500)
	s.spoil(s.duration(), r, "the link of "+h.name+" is degraded")
}

// flapLink lets only a few messages through now and then, so that a hall keeps beginning to rejoin.
func (s *siteStorm) flapLink(h *watchedHall) {
	var at time.Duration
	for range 4 {
		down := s.span(time.Second, 3*time.Second)
		s.soon(at, func() { s.cut(down, processesOf(s.roots), processesOf(h.roots)) })
		at += down + s.millis(5, 30, 150, 400)
	}
}

// loseLoanCuts loses every offer that would take watts from the hall.
func (s *siteStorm) loseLoanCuts(h *watchedHall) {
	s.block(s.duration(), func(_, to *process, m wire.Message) bool {
		o, isOffer := m.(*wire.HallOffer)
		return isOffer && to.w == h.world && o.Offer.Headroom < o.Offer.Held
	}, "no cut reaches "+h.name)
}

// deafenManager loses every offer that would take watts from one of the hall's enclaves, or from all.
func (s *siteStorm) deafenManager(h *watchedHall) {
	enclave := pick(s.world, "", "e001", "e002")
	s.block(s.duration(), func(from, _ *process, m wire.Message) bool {
		o, isOffer := m.(*wire.Offer)
		return isOffer && from.w == h.world && o.Headroom < o.Held && (enclave == "" || o.Enclave == enclave)
	}, "no cut reaches the manager of "+h.name+"/"+enclave)
}

// harmLeader hits the site's leader or the hall's.
func (s *siteStorm) harmLeader(h *watchedHall) {
	group := pick(s.world, s.storm, h.storm)
	leader, d := group.leader().self(), s.duration()
	switch s.rng.IntN(5) {
	case 0:
		s.lasting(d, leader.pause())
	case 1:
		s.stopClockOf(leader, d)
	case 2: // it stays in office in its own eyes, and the other level still hears it
		s.cut(d, []*process{leader}, slices.DeleteFunc(processesOf(group.roots), func(p *process) bool { return p == leader }))
		if s.chance(0.5) {
			s.stopClockOf(leader, d)
		}
	default:
		s.takeDown(leader, d)
	}
}

func (s *siteStorm) killSite(*watchedHall) {
	d := s.duration()
	for _, r := range s.roots {
		s.takeDown(r.self(), d+s.span(0, 200*time.Millisecond))
	}
}

func (s *siteStorm) harmSiteDisks(h *watchedHall) {
	pick(s.world, s.stallDisk, s.loseDisk, h.stallDisk, h.loseDisk)(nil)
}

func (s *siteStorm) recoverSite(h *watchedHall) {
	pick(s.world, s.backUpOrRestore, s.backUpOrRestore, s.loseMostDisks, h.backUpOrRestore)(nil)
}

func (s *siteStorm) lowerSiteCap(*watchedHall) { s.lowerCap(nil) }

func (s *siteStorm) anySiteCap(*watchedHall) {
	s.request(state.Request{Kind: state.SetCap, Watts: s.watts(s.log.state.Floors()*9/10, 2*s.log.state.Floors())})
}

func (s *siteStorm) changeBase(h *watchedHall) {
	all := h.extremes()
	change := func(bool) {
		s.request(state.Request{Kind: state.SetBase, Name: h.name, Watts: pick(s.world, all.Min, s.watts(all.Min, all.Max))})
	}
	if change(false); s.chance(0.3) {
		s.repeat(change)
	}
}

// leaveAndRejoin does not wait for one step to end before it asks for the next.
func (s *siteStorm) leaveAndRejoin(h *watchedHall) {
	steps := []func(){
		func() { h.request(state.Request{Kind: state.LeaveSite}) },
		func() { s.request(state.Request{Kind: state.RemoveHall, Name: h.name}) },
		func() { s.request(state.Request{Kind: state.AddHall, Name: h.name, Watts: h.extremes().Min}) },
		func() { h.request(state.Request{Kind: state.JoinSite, Ticket: s.ticket(h.name)}) },
	}
	if s.chance(0.3) { // the removal then races the hall's return
		steps[1], steps[3] = steps[3], steps[1]
	}
	var at time.Duration
	for _, step := range steps {
		s.soon(at, step)
		at += s.span(0, pick(s.world, 20*time.Millisecond, 500*time.Millisecond, 4*time.Second))
	}
}

// shiftBetweenHalls makes watts flow from the hall to the others, or back.
func (s *siteStorm) shiftBetweenHalls(h *watchedHall) {
	gives := h.world.nodes[0].demand() == h.world.nodes[0].sheet.Max
	for _, other := range s.halls {
		for _, n := range other.world.nodes {
			if (other == h) == gives {
				other.setDemand(n, lowest)
			} else {
				other.setDemand(n, highest)
			}
		}
	}
}
