package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// watchedSchedule is what the checker knows of named limits and loads, from the requests that were saved.
// It goes by the true time, which no root knows.
type watchedSchedule struct {
	limits  []timedLimit
	loads   map[string][]reading // oldest first
	excused power.Watts          // floors that nobody had reserved when they were found
	inDoubt bool                 // no operator has confirmed it since a recovery
	looking bool
}

type timedLimit struct {
	name        string
	watts       power.Watts
	ramp        power.Rate
	from, until time.Time
	saved       clock.Time
}

func (l timedLimit) at(t time.Time) power.Watts {
	away := max(l.from.Sub(t), t.Sub(l.until), 0)
	if away > 0 && l.ramp == 0 {
		return power.Max
	}
	return l.watts + power.Watts(float64(l.ramp)*away.Minutes())
}

type reading struct {
	watts power.Watts
	saved clock.Time
}

// followSchedule leaves out daily limits, whose times the scripts work out by hand. A fallback
// is a later reading, which the promise has saved in time to be in force by the end of the TTL.
func (c *checker) followSchedule(r *state.Request) {
	w := &c.schedule
	switch r.Kind {
	case state.AddLimit:
		l := timedLimit{r.Name, r.Watts, r.Ramp, time.Unix(r.Times.From, 0), time.Unix(r.Times.Until, 0), c.now}
		if r.Times.Daily == nil {
			w.limits = append(w.limits, l)
		}
	case state.RemoveLimit:
		w.limits = slices.DeleteFunc(w.limits, func(l timedLimit) bool { return l.name == r.Name })
	case state.SetLoad:
		ttl, settle := time.Duration(*r.Terms.TTL)*time.Second, c.settle.Truncate(time.Second)+time.Second
		due := c.now.Add(max(ttl, min(ttl, 10*time.Second)+10*time.Second+settle))
		past := slices.DeleteFunc(w.loads[r.Name], func(earlier reading) bool { return earlier.saved > c.now })
		w.loads[r.Name] = append(past, reading{r.Watts, c.now}, reading{*r.Terms.Fallback, due.Add(-loweringLimit - c.settle)})
	case state.RemoveLoad:
		delete(w.loads, r.Name)
	case state.ConfirmLimits:
		w.inDoubt = false
	default:
	}
	if len(w.limits)+len(w.loads) > 0 && !w.looking {
		w.looking = true
		c.keepLooking()
	}
}

// keepLooking has the sums checked at each whole second and between, as the ceiling falls with no step of any process.
func (c *checker) keepLooking() {
	const gap = 50 * time.Millisecond
	c.changed = true
	c.after(gap-time.Duration(c.now)%gap, c.keepLooking)
}

// restoreSchedule forgets all that a recovery may have lost. The machine must then wait for an operator.
func (c *checker) restoreSchedule() {
	used := func(change *state.Change) bool { return change.Request.NeedsTime() && change.Result.Refusal == nil }
	c.schedule.limits, c.schedule.inDoubt = nil, slices.ContainsFunc(c.state.History, used)
	clear(c.schedule.loads)
}

// ceiling returns the one in force, if each change has a while to take effect.
func (c *checker) ceiling(while time.Duration) power.Watts {
	ceiling, now := c.theCap().inForce(c.now, while), c.wallTime()
	for _, l := range c.schedule.limits {
		if c.now >= l.saved.Add(while) {
			ceiling = min(ceiling, l.at(now))
		}
	}
	for _, readings := range c.schedule.loads {
		var least power.Watts
		for _, r := range readings {
			if c.now >= r.saved.Add(while) {
				least = r.watts
			} else if c.now >= r.saved {
				least = min(least, r.watts)
			}
		}
		ceiling -= least
	}
	return ceiling
}

// checkCeiling lets floors pass the ceiling, as a load may leave no room for them. A ramp ends where it meets the cap.
func (c *checker) checkCeiling() {
	if len(c.schedule.limits)+len(c.schedule.loads) == 0 || c.now < c.nodes[0].outdated {
		return
	}
	sums, now := c.theCap(), c.wallTime()
	c.schedule.limits = slices.DeleteFunc(c.schedule.limits, func(l timedLimit) bool { return now.After(l.until) && l.at(now) >= sums.limit })
	allowed := func(while time.Duration) power.Watts { return max(c.ceiling(while), sums.floors) + c.schedule.excused }
	if ceiling := allowed(loweringLimit); sums.settings > ceiling {
		c.fail("cap", "the settings may sum to %d W under a ceiling of %d W: %s", sums.settings, ceiling, c.potentials())
	}
	if ceiling := allowed(loweringLimit + c.settle); sums.bounds > ceiling {
		c.fail("cap", "the bounds may sum to %d W under a ceiling of %d W: %s", sums.bounds, ceiling, c.potentials())
	}
}

// drawsSchedule has a random stream of its own, so the other seeds keep their stories.
func drawsSchedule(seed uint64) bool { return rand.New(rand.NewPCG(seed, 13)).IntN(4) == 0 }

// blowWithSchedule has limits start and meters fall silent during a storm, while a minority of wall clocks are wrong.
func (s *storm) blowWithSchedule() {
	const quiet = 8 * time.Second // in which the first limits are saved in good time
	for _, i := range s.rng.Perm(len(s.roots))[:len(s.roots)/2] {
		wrong := time.Duration(pick(s.world, 0, 24*3600, 10, 3)*pick(s.world, -1, 1)) * time.Second
		s.soon(pick(s.world, 0, s.span(0, 2*quiet)), func() {
			s.note("the wall clock of %s is off by %v", s.roots[i], wrong)
			s.roots[i].clockError = wrong
		})
	}
	for range 1 + s.rng.IntN(3) {
		s.addLimit(s.span(quiet, 2*quiet+4*time.Second))
	}
	for range pick(s.world, 0, 2, 6) {
		s.soon(s.span(0, 2*quiet), s.changeSchedule)
	}
	s.run(quiet)
	s.blow()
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

func (s *storm) changeSchedule() {
	spare := max(s.log.state.Cap-s.log.state.Floors(), 0)
	switch s.rng.IntN(6) {
	case 0:
		s.addLimit(s.span(0, 8*time.Second))
	case 1:
		s.request(state.Request{Kind: state.RemoveLimit, Name: s.limitName()})
	case 2:
		s.request(state.Request{Kind: state.SetRamp, Ramp: pick[power.Rate](s.world, 0, 6000, 60_000)})
	default:
		s.request(loadOf(s.watts(0, spare/2), 1+s.rng.Int64N(4), s.watts(0, spare*5/4)))
	}
}

func loadOf(watts power.Watts, ttl int64, fallback power.Watts) state.Request {
	return state.Request{Kind: state.SetLoad, Name: "cooling", Watts: watts, Terms: state.LoadTerms{TTL: &ttl, Fallback: new(cmp.Or(max(fallback, watts), 1))}}
}

// tidySchedule gives the machine its whole cap back.
func (s *storm) tidySchedule() {
	sc := s.log.state.Schedule
	for _, l := range sc.Limits {
		s.ask(state.Request{Kind: state.RemoveLimit, Name: l.Name})
	}
	for _, l := range sc.Loads {
		s.ask(state.Request{Kind: state.RemoveLoad, Name: l.Name})
	}
	if sc.Ramp != 0 {
		s.ask(state.Request{Kind: state.SetRamp})
	}
	if sc.InDoubt {
		s.ask(state.Request{Kind: state.ConfirmLimits})
	}
}
