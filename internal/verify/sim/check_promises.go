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
	hadRoom  bool // it was called enforced before it was applied
	repeats  bool // and had room, so its promise outlasts its start
	enforced bool
	fitted   clock.Time // when those nodes last had no more, or could not be cut
}

func (p *watchedPromise) isOver(w *world) bool { return !p.repeats && w.wallTime().After(p.from) }

// follow takes each entry. A recovery may have lost any limit, and no change ends a promise.
func (all *watchedPromises) follow(w *world, command state.Command, result state.Result) {
	s, r := w.log.state, command.Request
	switch {
	case command.Genesis != nil:
		*all = nil
	case r == nil || result != state.Result{Revision: s.Revision} || s.Format() < state.Format7:
	case r.Kind == state.AddLimit && r.Times != nil:
		l := timedLimit{name: r.Name, circuit: r.Circuit, watts: r.Watts, from: time.Unix(r.Times.From, 0)}
		hadRoom := s.Enforced(s.Revision) && r.Times.From > s.Schedule.Window.Until
		*all = append(*all, watchedPromise{timedLimit: l, revision: s.Revision, hadRoom: hadRoom, repeats: hadRoom && r.Times.Daily != nil})
	case r.Kind == state.RemoveLimit:
		*all = slices.DeleteFunc(*all, func(p watchedPromise) bool { return p.name == r.Name })
	case r.Kind == state.ChangeLimit:
		all.change(r)
	}
	*all = slices.DeleteFunc(*all, func(p watchedPromise) bool { return p.isOver(w) })
	for i := range *all {
		if p := &(*all)[i]; !p.enforced {
			p.enforced, p.fitted = s.Enforced(p.revision), w.now
		}
	}
}

// change leaves what both the old and the new terms ask for. A series that is given an end may have no later start.
func (all watchedPromises) change(r *state.Request) {
	for i := range all {
		if p := &all[i]; p.name == r.Name {
			p.watts, p.repeats = max(p.watts, r.Watts), p.repeats && r.Times.Until == 0
			if r.Times.From != 0 && p.hadRoom {
				p.from = time.Unix(r.Times.From, 0)
			} else if r.Times.From != 0 {
				p.from = time.Time{}
			}
		}
	}
}

// check takes what the nodes with holds may have above their floors, and what floors and loads take, under one circuit or the cap.
func (all watchedPromises) check(w *world, circuit string, kept, taken power.Watts, excused bool, grace time.Duration) {
	for i := range all {
		switch p := &all[i]; {
		case p.circuit != circuit:
		case !p.enforced || excused || kept <= max(p.watts-taken, 0) || p.isOver(w):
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
	var kept, worst power.Watts
	excused, distrusted := c.inDoubt, false
	for _, h := range c.halls {
		if e := c.record(h); e != nil && h.joined != 0 {
			own := h.theCap()
			kept += max(own.floors+own.kept-max(e.Hall.Floors(), own.floors), 0)
			if worst += own.floors + own.kept - h.everFound; h.isMember() {
				worst += h.loads.worst()
			}
			excused, distrusted = excused || h.outOfReach() > own.needed, distrusted || h.hasDistrustedDevice()
		}
	}
	loads := c.loads.sum(func(watchedReading) bool { return true })
	c.promises.check(c.world, "", kept, c.state.Floors()+loads, excused || distrusted, loweringLimit+settle)
	for _, h := range c.halls {
		if h.loads.takeNewFallback() && h.isMember() && kept > 0 && !distrusted && !c.inDoubt {
			c.checkFallback(h, worst+c.loads.worst())
		}
	}
}

// isMember reports whether the hall has joined, and has not left since.
func (h *watchedHall) isMember() bool { return h.joined != 0 && h.left.Serial == 0 }

// checkFallback has no excuse for silent nodes, since a hall's higher fallback must stay pending over those.
// A limit that is applied already is like a cap, under which a fallback is a lowering when it comes.
func (c *siteChecker) checkFallback(h *watchedHall, worst power.Watts) {
	for _, p := range c.promises {
		if toCome := p.repeats || p.from.Unix() > c.state.Schedule.Window.Until; p.enforced && toCome && worst > p.watts {
			c.fail("cap_change", "limit %s of %d W and a fallback of %s are called enforced, but floors, holds and loads may come to %d W", p.name, p.watts, h.name, worst)
		}
	}
}
