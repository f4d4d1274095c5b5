package sim

import (
	"cmp"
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
	tables  []watchedTable       // of the circuits' loads, oldest first
	inDoubt bool                 // no operator has confirmed it since a recovery
	resumes clock.Time           // when the leases from before the last recovery have run out
	looking bool                 // keepLooking has begun
}

type timedLimit struct {
	name        string
	circuit     string // empty for the whole machine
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
		l := timedLimit{r.Name, r.Circuit, r.Watts, r.Ramp, time.Unix(r.Times.From, 0), time.Unix(r.Times.Until, 0), c.now}
		if r.Times.Daily == nil {
			w.limits = append(w.limits, l)
		}
	case state.ChangeLimit:
		c.changeLimit(r)
	case state.RemoveLimit:
		w.limits = slices.DeleteFunc(w.limits, func(l timedLimit) bool { return l.name == r.Name })
	case state.SetLoad:
		if r.Table != nil {
			w.tables = append(w.tables, watchedTable{r.Table.Lines, c.now})
			break
		}
		due := c.now.Add(time.Duration(*r.Terms.TTL) * time.Second)
		past := slices.DeleteFunc(w.loads[r.Name], func(earlier reading) bool { return earlier.saved > c.now })
		w.loads[r.Name] = append(past, reading{r.Watts, c.now}, reading{*r.Terms.Fallback, due.Add(-loweringLimit - c.settle)})
	case state.RemoveLoad:
		if delete(w.loads, r.Name); r.Name == circuitsLoad {
			w.tables = nil
		}
	case state.ConfirmLimits:
		w.inDoubt = false
	default:
	}
	if len(w.limits)+len(w.loads)+len(w.tables) > 0 && !w.looking {
		w.looking = true
		c.keepLooking()
	}
}

// changeLimit gives the new terms the time of a lowering. What both the old and the new terms ask for must hold with no gap.
func (c *checker) changeLimit(r *state.Request) {
	limits := c.schedule.limits
	var changed timedLimit
	for _, l := range limits {
		if l.name == r.Name {
			changed = l
		}
	}
	if changed.name == "" { // the checker has forgotten it in a recovery
		return
	}
	changed.watts, changed.saved = cmp.Or(r.Watts, changed.watts), c.now
	changed.from, changed.until = time.Unix(cmp.Or(r.Times.From, changed.from.Unix()), 0), time.Unix(cmp.Or(r.Times.Until, changed.until.Unix()), 0)
	for i := range limits {
		if l := &limits[i]; l.name == r.Name {
			l.watts = max(l.watts, changed.watts)
			l.from, l.until = time.Unix(max(l.from.Unix(), changed.from.Unix()), 0), time.Unix(min(l.until.Unix(), changed.until.Unix()), 0)
		}
	}
	c.schedule.limits = append(c.schedule.limits, changed)
}

// keepLooking has the sums checked at each whole second and between, as the ceiling falls with no step of any process.
func (c *checker) keepLooking() {
	const gap = 50 * time.Millisecond
	c.changed = true
	c.after(gap-time.Duration(c.now)%gap, c.keepLooking)
}

// restoreSchedule forgets all that a recovery may have lost. The machine must then wait for an operator.
func (c *checker) restoreSchedule() {
	c.schedule.limits, c.schedule.tables, c.schedule.inDoubt = nil, nil, true
	c.schedule.resumes = c.now.Add(loweringLimit + c.settle)
	clear(c.schedule.loads)
	c.met = metCeiling{}
}

// ceiling returns the one in force, if each change has some grace in which to take effect.
func (c *checker) ceiling(grace time.Duration) power.Watts {
	ceiling, now := c.theCap().inForce(c.now, grace), c.wallTime()
	for _, l := range c.schedule.limits {
		if l.circuit == "" && c.now >= l.saved.Add(grace) {
			ceiling = min(ceiling, l.at(now))
		}
	}
	for _, readings := range c.schedule.loads {
		var least power.Watts
		for _, r := range readings {
			if c.now >= r.saved.Add(grace) {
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
	if len(c.schedule.limits)+len(c.schedule.loads)+len(c.schedule.tables) == 0 || c.now < c.schedule.resumes {
		return
	}
	sums, now := c.theCap(), c.wallTime()
	c.schedule.limits = slices.DeleteFunc(c.schedule.limits, func(l timedLimit) bool { return now.After(l.until) && l.at(now) >= sums.limit })
	c.checkLimitsOnCircuits()
	c.checkLoadsOnCircuits()
	allowed := func(grace time.Duration) power.Watts {
		return max(c.ceiling(grace), sums.least(c.now.Add(-grace))) + sums.found
	}
	if ceiling := allowed(loweringLimit); sums.settings > ceiling {
		c.fail("cap", "the settings may sum to %d W under a ceiling of %d W: %s", sums.settings, ceiling, c.potentials())
	}
	if ceiling := allowed(loweringLimit + c.settle); sums.bounds > ceiling {
		c.fail("cap", "the bounds may sum to %d W under a ceiling of %d W: %s", sums.bounds, ceiling, c.potentials())
	}
}

// checkLimitsOnCircuits holds each to the promises of a limit on the machine. A circuit that gets other nodes has the time of a lowering.
func (c *checker) checkLimitsOnCircuits() {
	for _, l := range c.schedule.limits {
		sums := c.circuit(l.circuit)
		if sums == nil {
			continue
		}
		allowed := func(grace time.Duration) power.Watts {
			return max(l.at(c.wallTime()), sums.least(c.now.Add(-grace))) + sums.found
		}
		age := c.now.Sub(max(l.saved, sums.wired))
		if age >= loweringLimit && sums.settings > allowed(loweringLimit) || age >= loweringLimit+c.settle && sums.bounds > allowed(loweringLimit+c.settle) {
			c.fail("cap", "under limit %s of %d W, circuit %s may have settings of %d W and bounds of %d W: %s", l.name, l.watts, l.circuit, sums.settings, sums.bounds, c.potentials())
		}
	}
}
