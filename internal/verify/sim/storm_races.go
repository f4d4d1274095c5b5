package sim

import (
	"slices"
	"time"

	"wattlease/internal/protocol/water"
	"wattlease/internal/protocol/wire"
)

// Some races need five or six faults on one enclave, each within its own few
// seconds. Each of these always makes most of them, and draws only their times.
var knownRaces = []func(s *storm, members []*node){(*storm).raceLowering, (*storm).raceSuccessors}

// runKnownRace lets the nodes of one enclave take all the headroom, and then plays a known race on them.
func (s *storm) runKnownRace() {
	s.demandOrder()
	n := s.anyNode()
	home := s.log.state.Node(n.name).Enclave
	var members []*node
	for _, other := range s.world.nodes {
		if saved := s.log.state.Node(other.name); saved != nil && saved.Enclave == home {
			members = append(members, other)
			s.setDemand(other, s.watts(highest-1000, highest))
		} else {
			s.setDemand(other, lowest)
		}
	}
	s.run(s.span(300*time.Millisecond, 700*time.Millisecond))
	s.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	pick(s.world, knownRaces...)(s, members)
	s.run(7 * time.Second)
}

// likely does something at a drawn time, four times out of five.
func (s *storm) likely(earliest, latest time.Duration, f func()) {
	if s.chance(0.8) {
		s.soon(s.span(earliest, latest), f)
	}
}

// raceLowering has an enclave learn of a lowering late, change hands, and lose its cuts.
func (s *storm) raceLowering(members []*node) {
	const lowering = time.Second
	one, two := members[0], members[min(1, len(members)-1)] // an enclave may have one node
	news := lowering + s.span(2*time.Second, 3500*time.Millisecond)
	s.soon(lowering, func() {
		s.lowerAround(one, s.watts(one.limit()-one.sheet.Min, one.limit()-one.sheet.Min+two.limit()-two.sheet.Min))
	})
	s.likely(0, 0, func() { s.mislead(forGood) })
	s.likely(lowering, lowering, func() {
		s.spoil(news-lowering, &rule{match: traffic(nil, nil, wire.KindOffer), loss: 1}, "no Offer passes")
	})
	takeover := pick(s.world, s.span(0, lowering/2), news+s.span(-300*time.Millisecond, 300*time.Millisecond))
	s.soon(takeover, func() { s.cut(forGood, []*process{s.managerFor(one)}, processesOf(s.roots)) })
	s.likely(0, 0, func() {
		until := max(news, takeover+300*time.Millisecond) + s.span(0, 150*time.Millisecond)
		s.spoil(until, &rule{match: traffic(nil, pick(s.world, one, two).self(), wire.KindCall), hold: true}, "a node misses its calls")
	})
	s.likely(lowering, lowering, func() { s.block(forGood, cutsTo(one), "no cut reaches "+one.name) })
	s.likely(news-200*time.Millisecond, news+500*time.Millisecond, func() { s.block(forGood, cutsTo(two), "no cut reaches "+two.name) })
	s.likely(news, news+300*time.Millisecond, func() { s.setDemand(two, pick(s.world, lowest, highest)) })
}

// raceSuccessors deposes one manager after another, and tells none. Each node
// hears only some of them at a time, and agents restart.
func (s *storm) raceSuccessors(members []*node) {
	var at time.Duration
	for range len(s.managers) - 1 {
		s.soon(at, func() { s.cut(forGood, []*process{s.managerFor(members[0])}, processesOf(s.roots)) })
		at += s.span(350*time.Millisecond, time.Second)
	}
	for _, n := range members {
		for at := time.Duration(0); at < 5*time.Second; {
			d := s.span(200*time.Millisecond, 2500*time.Millisecond)
			s.likely(at, at, func() { s.cut(d, []*process{n.self()}, processesOf(some(s.world, s.managers))) })
			s.likely(at, at, func() { pick(s.world, (*storm).restartAgent, (*storm).shiftDemand)(s, n) })
			at += d
		}
	}
}

// misleadManagers gives every offer the highest level, as a root with a bad policy
// might. A level is only advice, so that must be safe.
func (s *storm) misleadManagers(*node) { s.mislead(s.duration()) }

func (s *storm) mislead(d time.Duration) {
	s.spoil(d, &rule{loss: 1, match: func(from, to *process, m wire.Message) bool {
		offer, ok := m.(*wire.Offer)
		if !ok || offer.Level == water.Top {
			return false
		}
		generous := *offer
		generous.Level, generous.Parts = water.Top, slices.Clone(offer.Parts)
		s.after(0, func() { s.send(from, to.addr, &generous) })
		return true
	}}, "offers are swapped for ones with the highest level")
}
