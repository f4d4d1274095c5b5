package sim

import (
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// FirstPromisedSeed and the mixed seeds after it, up to FirstLoadedSeed, save limits far ahead, and then take their room.
// So do the loaded seeds from firstLoadedAndPromisedSeed.
const FirstPromisedSeed, firstLoadedAndPromisedSeed = 110_000_000_000, 130_000_000_000

func isPromisedSeed(seed uint64) bool {
	return FirstPromisedSeed <= seed && seed < FirstLoadedSeed || firstLoadedAndPromisedSeed <= seed && seed < FirstUntimedSeed
}

var promiseFeature = feature{
	name: "promised limits", oneIn: 1, prepare: (*storm).allowForHolds, begin: (*storm).promiseLimits,
	siteEvents: []siteFault{(*siteStorm).promiseLimitAtSite},
}

func (s *storm) farLimit(name, circuit string, watts power.Watts) state.Request {
	from := s.wallTime().Add(s.span(20*time.Second, 60*time.Second)).Unix()
	return state.Request{Kind: state.AddLimit, Name: name, Circuit: circuit, Watts: watts, Times: &state.Times{From: from, Until: from + 10}}
}

// promiseLimits gives some nodes a hold, and saves limits that may have room for those. Loads then rise.
func (s *storm) promiseLimits() {
	if s.isHall && s.chance(0.7) { // a site promises nothing beside a hold
		return
	}
	n := s.anyNode()
	s.giveHold(n)
	s.soon(s.span(time.Second, 3*time.Second), func() {
		saved := s.log.state
		span := n.sheet.Max - n.sheet.Min
		room := s.watts(span, max(saved.Cap-saved.Floors(), 4*span))
		s.request(s.farLimit("far", "", saved.Floors()+room))
		s.soon(s.span(0, 3*time.Second), func() { s.request(loadOf(s.watts(max(room-2*span, 0), room), 600, 0)) })
		if len(saved.Circuits) > 0 {
			c := pick(s.world, saved.Circuits...)
			s.request(s.farLimit("far"+c.Name, c.Name, c.Limit))
			s.soon(s.span(0, 3*time.Second), func() { s.meterCircuits(n) })
		}
	})
}

func (s *storm) giveHold(n *node) {
	s.setDemand(n, highest)
	if s.log.state.Format() >= state.Format4 {
		s.request(state.Request{Kind: state.SetHardware, Nodes: s.group(n), Hold: pick(s.world, datasheet.NeverReclaim, datasheet.KeepSetting).Spec()})
	}
}

// promiseLimitAtSite has a hall get a hold afterwards, which nobody at the site can refuse.
func (s *siteStorm) promiseLimitAtSite(h *watchedHall) {
	saved := s.log.state
	s.request(s.farLimit("far", "", saved.Floors()+s.watts(0, max(saved.Cap-saved.Floors(), 0)/4)))
	s.soon(s.span(0, 2*time.Second), func() { h.giveHold(h.anyNode()) })
}
