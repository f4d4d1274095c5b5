package sim

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// The loads of a site and of its halls are on one feed with the nodes. The checker takes them from the requests, and from no sum of the product.

// watchedLoads are one cluster's readings, by load and oldest first.
type watchedLoads map[string][]watchedReading

type watchedReading struct {
	watts    power.Watts
	worst    power.Watts // once its meter is silent
	revision uint64
	saved    clock.Time
	enforced bool
	judged   bool // takeNewFallback has seen it enforced
}

// follow takes each entry. A recovery may have lost any reading.
func (loads watchedLoads) follow(w *world, command state.Command, result state.Result) {
	s, r := w.log.state, command.Request
	switch {
	case command.Genesis != nil:
		clear(loads)
	case r == nil || result != state.Result{Revision: s.Revision}:
	case r.Kind == state.SetLoad:
		worst := max(r.Watts, *cmp.Or(r.Terms.Fallback, &r.Watts))
		loads[r.Name] = append(loads[r.Name], watchedReading{watts: r.Watts, worst: worst, revision: s.Revision, saved: w.now})
	case r.Kind == state.RemoveLoad:
		delete(loads, r.Name)
	}
	for _, readings := range loads {
		for i := range readings {
			readings[i].enforced = readings[i].enforced || s.Enforced(readings[i].revision)
		}
	}
}

// sum adds up the last readings that count. One that is lower than those counts at once.
func (loads watchedLoads) sum(counts func(watchedReading) bool) (sum power.Watts) {
	for _, readings := range loads {
		var watts power.Watts
		for _, r := range readings {
			if counts(r) || r.watts < watts {
				watts = r.watts
			}
		}
		sum += watts
	}
	return sum
}

// worst is like sum, for the fallbacks that are called enforced.
func (loads watchedLoads) worst() (sum power.Watts) {
	for _, readings := range loads {
		var watts power.Watts
		for _, r := range readings {
			if r.enforced || r.worst < watts {
				watts = r.worst
			}
		}
		sum += watts
	}
	return sum
}

// takeNewFallback reports whether a fallback above all earlier ones has been called enforced since the last call.
func (loads watchedLoads) takeNewFallback() (found bool) {
	for _, readings := range loads {
		var before power.Watts
		for i := range readings {
			r := &readings[i]
			found = found || r.enforced && !r.judged && r.worst > max(before, r.watts)
			r.judged, before = r.enforced, max(before, r.worst)
		}
	}
	return found
}

// highest adds up the highest reading of each load that a later one has not yet had the time to replace.
func (loads watchedLoads) highest(overdue func(watchedReading) bool) (sum power.Watts) {
	for _, readings := range loads {
		var watts power.Watts
		for _, r := range slices.Backward(readings) {
			if watts = max(watts, r.watts); overdue(r) {
				break
			}
		}
		sum += watts
	}
	return sum
}

// recentMost has the values that may yet be the highest of some time, highest first.
type recentMost []crowding

// follow takes in a value, and returns the highest within that time.
func (m *recentMost) follow(now clock.Time, memory time.Duration, watts power.Watts) power.Watts {
	if last := len(*m) - 1; last >= 0 { // it has lasted until now
		(*m)[last].at = now
	}
	*m = append(slices.DeleteFunc(*m, func(c crowding) bool { return c.watts <= watts || now.Sub(c.at) > memory }), crowding{watts, now})
	return (*m)[0].watts
}

// followLoads lets a hall's loads count from the moment that its joining is enforced, and until it has left and is given another cap.
func (h *watchedHall) followLoads(command state.Command, result state.Result) {
	h.loads.follow(h.world, command, result)
	joins := func(p state.Pending) bool { return p.Kind == state.JoinSite }
	switch s := h.log.state; {
	case h.settled.Serial == 0 && h.left.Serial == 0:
		h.joined = 0
	case h.joined == 0 && s.Tie != nil && !s.Tie.Leaving && !slices.ContainsFunc(s.Pending, joins):
		h.joined = h.now
	}
}

// checkLoads holds all nodes and loads together to the site's cap.
func (c *siteChecker) checkLoads(settle time.Duration) {
	unknown := func(h *watchedHall) bool { return h.place().Serial != 0 && c.record(h) == nil }
	if c.inDoubt || slices.ContainsFunc(c.halls, unknown) {
		c.loadsResume = c.now.Add(loweringLimit + settle)
	}
	if c.now >= c.loadsResume {
		c.checkEnforcedLoads()
		c.checkOverdueLoads(loweringLimit + settle)
	}
}

// checkEnforcedLoads demands that a reading has room from the moment that it is called enforced. Only floors that nobody had registered may take that.
func (c *siteChecker) checkEnforcedLoads() {
	enforced := func(r watchedReading) bool { return r.enforced }
	loads, found := c.loads.sum(enforced), power.Watts(0)
	for _, h := range c.halls {
		if c.record(h) != nil && h.joined != 0 {
			loads += h.loads.sum(enforced)
		}
		found += h.everFound
	}
	if limit := c.cap.forLedger(); loads > 0 && c.cap.bounds+loads > limit+found {
		c.fail("cap_change", "loads of %d W are called enforced, but the site's bounds may sum to %d W with %d W in force", loads, c.cap.bounds, limit)
	}
}

// checkOverdueLoads demands that cuts make room for each reading in time, as far as any can.
func (c *siteChecker) checkOverdueLoads(grace time.Duration) {
	overdue := func(r watchedReading) bool { return c.now >= r.saved.Add(grace) }
	loads, least := c.loads.sum(overdue), power.Watts(0)
	for _, h := range c.halls {
		e := c.record(h)
		if e == nil {
			continue
		}
		var own power.Watts
		if h.joined != 0 && c.now >= h.joined.Add(grace) {
			own = h.loads.sum(overdue)
		}
		base, uncut := e.Hall.Floors(), max(h.theCap().least(c.now), h.outOfReach())
		if e.Hall.Outside() || h.left.Serial != 0 || c.now.Sub(h.offered) > offers.Silence || h.hasStalledDisk() || c.hasStalledDisk() {
			h.apart = c.now
		}
		if h.hasDistrustedDevice() {
			h.distrusted = c.now
		}
		kept := min(h.mostBase.follow(c.now, grace, base), h.theCap().bounds)
		switch {
		case c.now < h.apart.Add(grace): // the site can neither learn of its loads, nor take back the room that it has given them
			own = min(own, max(e.Hall.Base-uncut, 0))
		case c.now < h.distrusted.Add(grace): // its base is set aside for that device, and not for its loads
		default: // its credit may be what its base could not pay of a higher reading
			kept = base - own + min(own, max(h.loads.highest(overdue)-max(base-uncut, 0), 0))
		}
		loads, least = loads+own, least+h.mostKept.follow(c.now, grace, max(uncut, kept))
	}
	if limit := c.cap.inForce(c.now, grace); loads > 0 && c.cap.bounds+loads > limit && c.cap.bounds > least {
		c.fail("cap", "the site's bounds may sum to %d W beside loads of %d W, with %d W in force; cuts could reach %d W", c.cap.bounds, loads, limit, least)
	}
}

func (w *world) hasStalledDisk() bool {
	return slices.ContainsFunc(w.roots, func(r *rootProcess) bool { return r.stalls > 0 })
}

func (w *world) hasDistrustedDevice() bool {
	return slices.ContainsFunc(w.nodes, func(n *node) bool { return n.disobeys || n.agent != nil && n.agent.OnTrial() })
}
