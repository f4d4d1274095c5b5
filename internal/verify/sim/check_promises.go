package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// A node with a hold may hang at any moment. So from when a later limit is called enforced, such nodes must have no more than it
// will leave them. Whatever takes that room is a lowering for them, with a lowering's time and excuses.

// watchedPromises are one cluster's later limits, from the requests.
type watchedPromises []watchedPromise

type watchedPromise struct {
	timedLimit
	revision uint64
	enforced bool
	fitted   clock.Time // when those nodes last had no more, or could not be cut
}

// follow takes each entry. A recovery may have lost any limit, and a change that asks for no less leaves the promise.
func (all *watchedPromises) follow(w *world, command state.Command, result state.Result) {
	s, r := w.log.state, command.Request
	switch {
	case command.Genesis != nil:
		*all = nil
	case r == nil || result != state.Result{Revision: s.Revision} || s.Format() < state.Format7:
	case r.Kind == state.AddLimit && r.Times != nil && r.Times.Daily == nil:
		l := timedLimit{name: r.Name, circuit: r.Circuit, watts: r.Watts, from: time.Unix(r.Times.From, 0)}
		*all = append(*all, watchedPromise{timedLimit: l, revision: s.Revision})
	case r.Kind == state.RemoveLimit || r.Kind == state.ChangeLimit && (r.Watts != 0 || r.Times.From != 0):
		*all = slices.DeleteFunc(*all, func(p watchedPromise) bool { return p.name == r.Name })
	}
	*all = slices.DeleteFunc(*all, func(p watchedPromise) bool { return w.wallTime().After(p.from) })
	for i := range *all {
		if p := &(*all)[i]; !p.enforced {
			p.enforced, p.fitted = s.Enforced(p.revision), w.now
		}
	}
}

// check takes what the nodes with holds may have above their floors, and what floors and loads take, under one circuit or the cap.
func (all watchedPromises) check(w *world, circuit string, kept, taken power.Watts, excused bool, grace time.Duration) {
	for i := range all {
		switch p := &all[i]; {
		case p.circuit != circuit:
		case !p.enforced || excused || kept <= max(p.watts-taken, 0) || w.wallTime().After(p.from):
			p.fitted = w.now
		case w.now.Sub(p.fitted) > grace:
			w.fail("cap_change", "limit %s of %d W is called enforced, but nodes with holds may keep %d W beside floors and loads of %d W", p.name, p.watts, kept, taken)
		}
	}
}

// lastLoads adds up the last readings under a limit.
func (c *checker) lastLoads(l *watchedLimit) (loads power.Watts) {
	if tables := c.schedule.tables; l.circuit != "" && len(tables) > 0 {
		loads = tables[len(tables)-1].line(l.circuit).Watts
	}
	for _, readings := range c.schedule.loads {
		if l.circuit == "" {
			loads += readings[len(readings)-2].watts // the last is its fallback
		}
	}
	return loads
}

func (c *checker) checkPromises(l *watchedLimit) {
	c.promises.check(c.world, l.circuit, l.kept, l.floors+c.lastLoads(l), l.stuck > 0 || c.hasDistrustedDevice(), loweringLimit+c.settle)
}

// checkPromises lets a hall's base cover what its nodes keep, as far as that goes.
func (c *siteChecker) checkPromises(settle time.Duration) {
	kept, excused := power.Watts(0), c.inDoubt
	for _, h := range c.halls {
		if e := c.record(h); e != nil && h.joined != 0 {
			own := h.theCap()
			kept += max(own.floors+own.kept-max(e.Hall.Floors(), own.floors), 0)
			excused = excused || h.outOfReach() > own.needed || h.hasDistrustedDevice()
		}
	}
	loads := c.loads.sum(func(watchedReading) bool { return true })
	c.promises.check(c.world, "", kept, c.state.Floors()+loads, excused, loweringLimit+settle)
}
