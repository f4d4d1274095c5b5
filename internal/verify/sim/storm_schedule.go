package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// drawsSchedule has a random stream of its own, so the other seeds keep their stories.
func drawsSchedule(seed uint64) bool { return rand.New(rand.NewPCG(seed, 13)).IntN(4) == 0 }

// calmStart comes before a storm with limits, so that the first are saved in good time.
const calmStart = 8 * time.Second

// runStormWithSchedule plays a storm with limits while a minority of wall clocks are wrong.
func (s *storm) runStormWithSchedule() {
	for _, i := range s.rng.Perm(len(s.roots))[:(len(s.roots)-1)/2] {
		wrong := time.Duration(pick(s.world, 0, 24*3600, 10, 3)*pick(s.world, -1, 1)) * time.Second
		s.soon(pick(s.world, 0, s.span(0, 2*calmStart)), func() {
			s.note("the wall clock of %s is off by %v", s.roots[i], wrong)
			s.roots[i].clockError = wrong
		})
	}
	s.runStormWithLimits()
}

// runStormWithLimits has limits start and meters fall silent during a storm.
func (s *storm) runStormWithLimits() {
	for range 1 + s.rng.IntN(3) {
		s.addLimit(s.span(calmStart, 2*calmStart+4*time.Second))
	}
	for range pick(s.world, 0, 2, 6) {
		s.soon(s.span(0, 2*calmStart), s.changeSchedule)
	}
	for range pick(s.world, 0, 1, 3) {
		s.limitCircuit(s.span(calmStart, 2*calmStart+4*time.Second))
		s.soon(s.span(0, 2*calmStart), func() { s.limitCircuit(s.span(0, 8*time.Second)) })
		s.soon(s.span(0, 2*calmStart), s.changeLimit)
	}
	s.run(calmStart)
	s.runStorm()
	s.run(s.span(0, 4*time.Second))
}

func (s *storm) limitName() string { return fmt.Sprint("l", s.rng.IntN(4)) }

func (s *storm) addLimit(in time.Duration) {
	from, saved := s.wallTime().Add(in).Unix(), s.log.state
	s.request(state.Request{
		Kind: state.AddLimit, Name: s.limitName(), Watts: s.watts(saved.Floors(), saved.Cap), Ramp: pick[power.Rate](s.world, 0, 0, 20_000),
		Times: &state.Times{From: from, Until: from + 1 + s.rng.Int64N(10)},
	})
}

func (s *storm) limitCircuit(in time.Duration) {
	if circuits := s.log.state.Circuits; len(circuits) > 0 {
		from, c := s.wallTime().Add(in).Unix(), pick(s.world, circuits...)
		s.request(state.Request{
			Kind: state.AddLimit, Name: s.limitName() + c.Name, Circuit: c.Name, Watts: s.bindingLimit(c),
			Times: &state.Times{From: from, Until: from + 1 + s.rng.Int64N(15)},
		})
	}
}

// changeLimit moves a limit's start or its end, or gives it other watts.
func (s *storm) changeLimit() {
	if limits := s.log.state.Schedule.Limits; len(limits) > 0 {
		l, shift := pick(s.world, limits...), s.rng.Int64N(15)-5
		s.request(state.Request{
			Kind: state.ChangeLimit, Name: l.Name, Watts: pick(s.world, 0, s.watts(l.Watts*4/5, l.Watts*6/5)),
			Times: pick(s.world, &state.Times{}, &state.Times{From: l.From - shift}, &state.Times{Until: l.Until + shift}),
		})
	}
}

func (s *storm) changeSchedule() {
	spare := max(s.log.state.Cap-s.log.state.Floors(), 0)
	switch s.rng.IntN(6) {
	case 0:
		s.addLimit(s.span(0, 8*time.Second))
	case 1:
		s.request(state.Request{Kind: state.RemoveLimit, Name: s.limitName()})
	case 2:
		s.request(state.Request{Kind: state.SetRamp, Ramp: pick[power.Rate](s.world, 0, 6000, 60_000), Band: pick[power.Watts](s.world, 0, 0, 2000)})
	default:
		s.request(loadOf(s.watts(0, spare/2), s.log.state.ShortestTTL()+s.rng.Int64N(4), s.watts(0, spare*5/4)))
	}
}

func loadOf(watts power.Watts, ttl int64, fallback power.Watts) state.Request {
	return state.Request{Kind: state.SetLoad, Name: "cooling", Watts: watts, Terms: state.LoadTerms{TTL: &ttl, Fallback: new(cmp.Or(max(fallback, watts), 1))}}
}
