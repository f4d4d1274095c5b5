package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// savedCap is a cap from the moment that it was saved. The same cap is saved anew whenever
// floors are found that nobody had reserved: making room for them is a lowering too.
type savedCap struct {
	cap      power.Watts
	excused  power.Watts // floors that have been found since
	revision uint64      // 0 if no request saved it
	at       clock.Time
}

func (c *checker) saveCap(revision uint64) {
	c.caps = append(c.caps, savedCap{cap: c.state.Cap, revision: revision, at: c.now})
	c.after(loweringLimit, func() { c.changed = true })
	c.after(loweringLimit+c.settle, func() { c.changed = true })
}

// excuseFound lets the machine be over each cap in force by the floors that an entry has
// found, until it has made room for them.
func (c *checker) excuseFound(u *state.Update) {
	// The same entry may have freed other floors, so the total may have grown by less.
	var grown power.Watts
	seen := map[string]bool{}
	for _, a := range u.Announcements() {
		if !seen[a.Node] {
			grown += max(reservedUnder(c.state, a.Node)-c.reserved[a.Node], 0)
		}
		seen[a.Node] = true
	}
	found := max(grown, c.state.Floors()-c.floors)
	if found <= 0 {
		return
	}
	for i := range c.caps {
		c.caps[i].excused += found
	}
	c.saveCap(0)
}

// noteFloors is called after each entry.
func (c *checker) noteFloors() {
	c.floors = c.state.Floors()
	for _, n := range c.world.nodes {
		c.reserved[n.name] = reservedUnder(c.state, n.name)
	}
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

// followCaps is called after each entry. A cap replaces those before it as soon as it is
// called enforced.
func (c *checker) followCaps(r *state.Request) {
	s := c.state
	switch {
	case r == nil:
	case r.Kind == state.SetCap:
		c.cap = r.Watts
		c.saveCap(s.Revision)
	case r.Kind == state.SetFeed:
		c.feed = r.Watts
	}
	if s.Cap != c.cap || s.Cap > c.feed {
		c.fail("cap_change", "the cap is %d W, but the last one saved was %d W, under a feed of %d W", s.Cap, c.cap, c.feed)
	}
	committed := s.Floors() + s.Held()
	for i, saved := range slices.Backward(c.caps) {
		enforced := saved.revision != 0 && s.Enforced(saved.revision)
		if enforced && committed > saved.cap {
			c.fail("cap_change", "a cap of %d W is called enforced while the ledger holds %d W", saved.cap, committed)
		}
		if enforced || saved.revision == 0 && committed <= saved.cap && !s.Recovering {
			c.caps = c.caps[i:]
			c.caps[0] = savedCap{cap: saved.cap}
			break
		}
	}
	for _, revision := range c.lost {
		if outcome := s.Outcome(revision); outcome.Enforced || !outcome.Lost {
			c.fail("cap_change", "revision %d was lost in a restore, but its outcome is %+v", revision, outcome)
		}
	}
}

// ledgerCap returns the cap that the ledger must fit.
func (c *checker) ledgerCap() (limit power.Watts) {
	for _, saved := range c.caps {
		limit = max(limit, saved.cap+saved.excused)
	}
	return limit
}

// capAfter returns the cap in force if each replaces those before it after a while. Floors
// that are being drawn count even where they pass it.
func (c *checker) capAfter(limit time.Duration) (inForce power.Watts) {
	for _, saved := range c.caps {
		inForce = max(inForce, saved.cap+saved.excused)
		if c.now >= saved.at.Add(limit) {
			inForce = saved.cap + saved.excused
		}
	}
	return max(inForce, c.state.Floors())
}
