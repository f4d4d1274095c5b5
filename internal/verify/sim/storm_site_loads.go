package sim

import (
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// FirstLoadedSeed and the mixed seeds after it, up to FirstUntimedSeed, have a site with loads at both levels.
const FirstLoadedSeed = 120_000_000_000

func isLoadedSeed(seed uint64) bool { return FirstLoadedSeed <= seed && seed < FirstUntimedSeed }

var loadFeatures = []feature{
	{name: "loads in a site", oneIn: 1, siteEvents: loadsInASite},
	{name: "a meter that reads every second", oneIn: 3, siteEvents: []siteFault{(*siteStorm).readEverySecond}},
	{name: "loads on circuits", oneIn: 1, events: []act{(*storm).meterCircuits}},
}

// loadsInASite are the events of loads at both levels, and of what competes with them for the site's feed.
var loadsInASite = []siteFault{
	(*siteStorm).meterHalls, (*siteStorm).meterHalls, (*siteStorm).meterHall, (*siteStorm).meterSite, (*siteStorm).raiseFloorsBesideLoad, (*siteStorm).setMinimum,
}

func (s *siteStorm) meterHalls(*watchedHall) {
	for _, h := range s.halls {
		s.soon(s.span(0, 3*time.Second), func() { s.meterHall(h) })
	}
}

// meterHall has a load rise and fall for a while. It may pass what the hall's base, and the site, have room for.
func (s *siteStorm) meterHall(h *watchedHall) {
	all := h.extremes()
	s.meter(h.storm, (all.Max-all.Min)/pick[power.Watts](s.world, 1, 2, 8))
}

// readEverySecond has a load waver around one level, for longer than a lowering takes.
func (s *siteStorm) readEverySecond(h *watchedHall) {
	all := h.extremes()
	level := s.watts(100, max((all.Max-all.Min)/2, 100))
	for second := range 15 {
		s.soon(time.Duration(second)*time.Second, func() { h.request(loadOf(s.watts(level*19/20, level), 600, 0)) })
	}
}

func (s *siteStorm) meterSite(*watchedHall) {
	s.meter(s.storm, max(s.log.state.Cap-s.log.state.Floors(), 0)*pick[power.Watts](s.world, 2, 5)/4)
}

func (s *siteStorm) meter(cluster *storm, most power.Watts) {
	var at time.Duration
	for range pick(s.world, 1, 2, 6) {
		s.soon(at, func() {
			cluster.request(loadOf(s.watts(0, most), pick[int64](s.world, 20, 600, 600), pick(s.world, 0, most)))
		})
		at += s.span(0, pick(s.world, 50*time.Millisecond, time.Second, 4*time.Second))
	}
}

func (s *siteStorm) raiseFloorsBesideLoad(h *watchedHall) {
	s.meterHall(h)
	n := h.anyNode()
	s.soon(s.span(0, 2*time.Second), func() {
		h.request(state.Request{Kind: state.SetFloor, Nodes: n.name, Watts: s.watts(n.sheet.Min, n.sheet.Max)})
	})
}

func (s *siteStorm) setMinimum(h *watchedHall) {
	s.request(state.Request{Kind: state.SetMinimum, Name: h.name, Watts: s.watts(0, h.extremes().Max)})
}

// removeLoads gives the halls the site's whole cap back.
func (s *siteStorm) removeLoads() {
	for _, l := range s.log.state.Schedule.Loads {
		if _, ofHall := l.Hall(); !ofHall {
			s.ask(state.Request{Kind: state.RemoveLoad, Name: l.Name})
		}
	}
}

// meterCircuits sends a table of the circuits' loads and feeds, and then asks for a floor that may not fit those.
func (s *storm) meterCircuits(n *node) {
	var lines []state.CircuitLoad
	for _, c := range s.log.state.Circuits {
		most := s.watts(0, max(c.Limit-c.Floors(), 0))
		alone := pick(s.world, 0, s.watts(c.Floors(), max(c.Limit, c.Floors())))
		lines = append(lines, state.CircuitLoad{Circuit: c.Name, Watts: s.watts(0, most), Fallback: most, Alone: alone, Lost: alone != 0 && s.chance(0.5)})
	}
	if len(lines) > 0 {
		s.request(state.Request{Kind: state.SetLoad, Name: circuitsLoad, Terms: state.LoadTerms{TTL: new(int64(600))}, Table: &state.Table{Lines: lines}})
		s.soon(s.span(0, 2*time.Second), func() {
			s.request(state.Request{Kind: state.SetFloor, Nodes: n.name, Watts: s.watts(n.sheet.Min, n.sheet.Max)})
		})
	}
}
