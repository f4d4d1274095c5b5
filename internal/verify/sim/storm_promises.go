package sim

import (
	"time"

	"wattlease/internal/base/calendar"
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

// saveFarLimit may make it a daily one, whose first period comes sooner, and may change it before, in or after that period.
func (s *storm) saveFarLimit(name, circuit string, watts power.Watts) {
	ahead := s.span(20*time.Second, 60*time.Second)
	from := s.wallTime().Add(ahead).Unix()
	times := &state.Times{From: from, Until: from + 10}
	if s.chance(0.5) {
		ahead = s.span(10*time.Second, 15*time.Second)
		times = dailyFrom(s.wallTime().Add(ahead), 2)
	}
	s.request(state.Request{Kind: state.AddLimit, Name: name, Circuit: circuit, Watts: watts, Times: times})
	if s.chance(0.5) {
		s.soon(s.span(time.Second, ahead+5*time.Second), func() {
			s.request(state.Request{Kind: state.ChangeLimit, Name: name, Watts: watts + s.watts(0, 100) - 20, Times: &state.Times{}})
		})
	}
}

func dailyFrom(start time.Time, seconds int64) *state.Times {
	const day = 24 * 60 * 60
	from := start.Unix()
	return &state.Times{From: from, Daily: &calendar.Hours{Start: from % day, End: (from + seconds) % day}, Offsets: calendar.OffsetsOf(time.UTC)}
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
		s.saveFarLimit("far", "", saved.Floors()+room)
		s.soon(s.span(0, 3*time.Second), func() { s.request(loadOf(s.watts(max(room-2*span, 0), room), 600, 0)) })
		if len(saved.Circuits) > 0 {
			c := pick(s.world, saved.Circuits...)
			s.saveFarLimit("far"+c.Name, c.Name, c.Limit)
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

// promiseLimitAtSite has a hall get a hold afterwards, which nobody at the site can refuse. Its node may then hang, and some hall gets a fallback.
func (s *siteStorm) promiseLimitAtSite(h *watchedHall) {
	saved := s.log.state
	room, n, other := s.watts(0, max(saved.Cap-saved.Floors(), 0)/4), h.anyNode(), pick(s.world, s.halls...)
	s.saveFarLimit("far", "", saved.Floors()+room)
	s.soon(s.span(0, 2*time.Second), func() {
		h.giveHold(n)
		s.soon(s.span(time.Second, 3*time.Second), func() {
			if s.chance(0.7) {
				h.hangNode(n)
			}
			s.soon(s.span(0, 2*time.Second), func() { other.request(loadOf(1, 600, s.watts(0, room+other.extremes().Max))) })
		})
	})
}
