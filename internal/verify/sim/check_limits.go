package sim

import (
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// watchedLimit is what the checker knows of the cap, or of a circuit. Both obey the same rules.
type watchedLimit struct {
	circuit string     // empty for the cap
	names   []string   // of the circuit's nodes, in order
	wired   clock.Time // when it got those

	limit          power.Watts  // as last saved
	saved          []savedLimit // that no later one has replaced, oldest first
	floors, needed power.Watts  // after the last entry
	beingLowered   power.Watts  // the part of those that was about to end
	levelling      bool         // raises had no room until it did
	asked          power.Watts  // the floors that operators had asked for then
	found          power.Watts  // floors that nobody had reserved, for the time of a lowering after they were found

	crowded []crowding // within the time of a lowering, highest first

	// What its nodes may have, which each step adds up anew.
	settings, bounds power.Watts
	stuck            power.Watts            // what silent nodes have above their reserved floors
	kept             power.Watts            // what all nodes with holds have above those
	reserve, ranges  power.Watts            // what stuck devices in quarantine may draw beyond their bounds, and all in quarantine beyond their reserved floors
	above            map[string]power.Watts // their floors, by enclave
}

// savedLimit is a limit from the moment that it was saved. The same one is saved anew whenever
// floors are found that nobody had reserved: making room for them is a lowering too.
type savedLimit struct {
	limit    power.Watts
	excused  power.Watts // floors that have been found since
	revision uint64      // 0 if no request saved it
	at       clock.Time
	blocked  bool // silent nodes left no room for it, at the last check
}

// noLimit is in force until a limit that is new, or was restored, has been enforced.
var noLimit = savedLimit{limit: power.Max}

func (l *watchedLimit) String() string {
	if l.circuit == "" {
		return "the cap"
	}
	return "the limit of " + l.circuit
}

func (l *watchedLimit) has(name string) bool {
	return l.circuit == "" || slices.Contains(l.names, name)
}

// ledger is what the roots' state says of a limit.
type ledger struct{ limit, lowest, floors, held power.Watts }

func (l *watchedLimit) ledger(s *state.State) ledger {
	if c := s.Circuit(l.circuit); c != nil {
		return ledger{c.Limit, s.LowestLimit(c), c.Floors(), c.Held()}
	}
	return ledger{s.Cap, s.LowestCap(), s.Floors(), s.Held()}
}

// heldBy returns what the ledger holds under the limit for an enclave's nodes.
func (l *watchedLimit) heldBy(s *state.State, e *state.Enclave) power.Watts {
	c := s.Circuit(l.circuit)
	switch {
	case c == nil:
		return e.Held
	case e.Part(c) == nil:
		return 0
	}
	return e.Part(c).Held
}

// save starts the time in which a limit must be enforced.
func (c *checker) save(l *watchedLimit, limit power.Watts, revision uint64) {
	l.limit, l.saved = limit, append(l.saved, savedLimit{limit: limit, revision: revision, at: c.now})
	c.after(loweringLimit, func() { c.changed = true })
	c.after(loweringLimit+c.settle, func() { c.changed = true })
}

// excuseFound lets some nodes be over each limit in force by the floors that an entry has
// found among them, until they have made room.
func (c *checker) excuseFound(l *watchedLimit, u *state.Update) {
	// The same entry may have freed other floors, so the total may have grown by less.
	var grown power.Watts
	seen := map[string]bool{}
	for _, a := range u.Announcements() {
		if !seen[a.Node] && l.has(a.Node) {
			grown += max(reservedUnder(c.state, a.Node)-c.reserved[a.Node], 0)
		}
		seen[a.Node] = true
	}
	found := max(grown, l.ledger(c.state).floors-l.floors)
	if found <= 0 {
		return
	}
	if l == c.theCap() {
		c.met.excuse(found)
	}
	l.found += found
	c.after(loweringLimit+c.settle, func() { l.found -= found })
	for i := range l.saved {
		l.saved[i].excused += found
	}
	c.save(l, l.limit, 0)
}

// reservedUnder returns what is reserved for all the machines with a name.
func reservedUnder(s *state.State, name string) (sum power.Watts) {
	if n := s.Node(name); n != nil {
		sum = n.Reserved
	}
	for _, stray := range s.StraysOf(name) {
		sum += stray.Floor
	}
	return sum
}

// follow is called after each entry. A limit replaces those before it as soon as it is
// called enforced.
func (c *checker) follow(l *watchedLimit) {
	s := c.state
	b := l.ledger(s)
	if b.limit != l.limit {
		c.fail("cap_change", "%s is %d W, but the last one saved was %d W", l, b.limit, l.limit)
	}
	committed := b.floors + b.held
	for i, saved := range slices.Backward(l.saved) {
		enforced := saved.revision != 0 && l.calledEnforced(s, saved.revision)
		if enforced && committed > saved.limit {
			c.fail("cap_change", "%s, %d W, is called enforced while the ledger holds %d W", l, saved.limit, committed)
		}
		// The roots say nothing of a limit that no request saved, so that one counts once the ledger fits it beside the loads.
		fitsUnasked := saved.revision == 0 && committed+c.lastLoads(l) <= saved.limit && !s.Recovering
		if enforced || fitsUnasked && !anyPending(s, l.saved[:i]) {
			l.saved = l.saved[i:]
			l.saved[0] = savedLimit{limit: saved.limit}
			break
		}
	}
}

// anyPending reports whether the roots still wait for one of some limits. They wait for a cap
// that the ledger fits, if other loads take part of it.
func anyPending(s *state.State, limits []savedLimit) bool {
	return slices.ContainsFunc(s.Pending, func(p state.Pending) bool {
		return slices.ContainsFunc(limits, func(saved savedLimit) bool { return saved.revision == p.Revision })
	})
}

// calledEnforced reports what the roots say of the limit that a revision set. An import may
// still wait for its other circuits.
func (l *watchedLimit) calledEnforced(s *state.State, revision uint64) bool {
	waits := func(kind state.Kind) bool {
		return slices.ContainsFunc(s.Pending, func(p state.Pending) bool { return p.Revision == revision && p.Kind == kind })
	}
	if waits(state.LeaveSite) { // a hall may wait for its site after its lower cap holds
		return !waits(state.SetCap) && s.Outcome(revision).ReplacedBy == 0
	}
	i := slices.IndexFunc(s.Pending, func(p state.Pending) bool { return p.Revision == revision && p.Kind == state.ImportCircuits })
	if i < 0 {
		return s.Enforced(revision)
	}
	return !slices.ContainsFunc(s.WaitingLimits(s.Pending[i]), func(a state.AwaitedLimit) bool { return a.Circuit == l.circuit })
}

// setAnew reports whether the entry at a revision set the limit. An import may repeat a circuit's
// limit even where floors have been found above it, so that does not count.
func (l *watchedLimit) setAnew(revision uint64) bool {
	last := len(l.saved) - 1
	repeated := l.circuit != "" && last > 0 && l.saved[last-1].limit == l.limit
	return l.saved[last].revision == revision && !repeated
}

// forLedger returns the limit that the ledger must fit.
func (l *watchedLimit) forLedger() (limit power.Watts) {
	for _, saved := range l.saved {
		limit = max(limit, saved.limit+saved.excused)
	}
	return limit
}

// inForce returns the limit in force if each replaces those before it after a while. Floors
// that are being drawn count even where they pass it.
func (l *watchedLimit) inForce(now clock.Time, after time.Duration) (limit power.Watts) {
	for _, saved := range l.saved {
		limit = max(limit, saved.limit+saved.excused)
		if now >= saved.at.Add(after) {
			limit = saved.limit + saved.excused
		}
	}
	return max(limit, l.floors)
}

// excess says how the sums of this step break a limit, if they do.
func (c *checker) excess(l *watchedLimit) string {
	s := c.state
	for _, e := range s.Enclaves {
		if above, held := l.above[e.Name], l.heldBy(s, e); above > held {
			return fmt.Sprintf("the nodes of %s may have %d W above their floors, but the ledger holds %d W", e.Name, above, held)
		}
	}
	b, forSettings, forBounds := l.ledger(s), l.inForce(c.now, loweringLimit), l.inForce(c.now, loweringLimit+c.settle)
	switch {
	case l.settings > forSettings:
		return fmt.Sprintf("the settings may sum to %d W with %d W in force", l.settings, forSettings)
	case l.bounds > forBounds:
		return fmt.Sprintf("the bounds may sum to %d W with %d W in force", l.bounds, forBounds)
	case b.floors+b.held > l.forLedger():
		return fmt.Sprintf("the ledger holds %d W of floors and %d W above them with %d W in force", b.floors, b.held, l.forLedger())
	}
	return ""
}
