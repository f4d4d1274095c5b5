package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// Each hall has a checker of its own, as any cluster does. The site's checker takes their sums, and
// holds each hall to its base and its loan, and all together to the site's cap.

// siteChecker judges a site after every step.
type siteChecker struct {
	*world
	halls   []*watchedHall
	state   *state.State // the last that was created
	cap     watchedLimit
	changed bool // the site's state has, since the last check
}

// watchedHall is what the site's checker knows of one hall.
type watchedHall struct {
	*storm
	name    string
	settled wire.HallID // under which it has said that it keeps to a base; zero while it is in no site
	doubted bool        // the site was restored, and has yet to account for it
	floors  power.Watts // reserved after its last entry
	found   power.Watts // floors that it has found, and may not have made room for yet
	foundAt clock.Time
	left    wire.HallID // that it has left in good order, until an operator sets its cap or joins it again
}

// onCommit is an observer of entries alone.
type onCommit func(state.Command, state.Result)

func (onCommit) sent(_, _ *process, _ wire.Message)             {}
func (onCommit) received(_, _ *process, _ wire.Message)         {}
func (onCommit) handled(*process, wire.Message)                 {}
func (onCommit) extending(*node, uint64, device.Setting)        {}
func (onCommit) landed(*node)                                   {}
func (f onCommit) committed(c state.Command, done state.Result) { f(c, done) }

func newSiteChecker(site *world, halls []*watchedHall) *siteChecker {
	c := &siteChecker{world: site, halls: halls}
	site.observers, site.afterStep = append(site.observers, onCommit(c.committed)), c.check
	for _, h := range halls {
		h.observers = append(h.observers, onCommit(h.followEntry))
	}
	return c
}

func (h *watchedHall) followEntry(command state.Command, _ state.Result) {
	s := h.log.state
	if r := command.Request; s.Tie != nil || command.Genesis != nil || r != nil && r.Kind == state.SetCap {
		h.left = wire.HallID{}
	} else if command.Update != nil && h.settled.Serial != 0 {
		h.left = h.settled
	}
	switch tie := s.Tie; {
	case tie != nil && tie.Settled:
		h.settled = tie.HallID
	case tie == nil || tie.HallID != h.settled:
		h.settled = wire.HallID{}
	}
	u := command.Update
	if mayFind := command.Genesis != nil && s.Recovering || u != nil && len(u.Heard)+len(u.Overheard) > 0; mayFind && s.Floors() > h.floors {
		h.found, h.foundAt = h.found+s.Floors()-h.floors, h.now
	}
	h.floors = s.Floors()
}

// followLeaving demands that a leaving hall's cap follows its base down, and takes such a fall for a lowering like any other.
func (c *checker) followLeaving(u *state.Update) {
	s, saved, tie := c.state, c.theCap(), c.state.Tie
	if hasLeft := s.Tie == nil && u != nil && u.Tie != nil && u.Tie.Left; hasLeft && c.tie != nil {
		tie = new(c.tie.After(u.Tie, s.Revision))
	}
	if c.tie = s.Tie; tie == nil || !tie.Leaving || tie.LastBase() == 0 || s.Format() < state.Format5 {
		return
	}
	switch needed, _ := saved.need(s); {
	case s.Cap > max(tie.LastBase(), needed):
		c.fail("cap", "the hall is leaving with a cap of %d W over a base of %d W", s.Cap, tie.LastBase())
	case s.Cap < saved.limit && s.Cap >= tie.LastBase():
		c.save(saved, s.Cap, 0)
	}
}

func (c *siteChecker) committed(command state.Command, result state.Result) {
	s := c.log.state
	if !s.Created() {
		return
	}
	save := func(revision uint64) {
		c.cap.saved = append(c.cap.saved, savedLimit{limit: s.Cap, revision: revision, at: c.now})
		c.after(loweringLimit, func() { c.changed = true })
	}
	switch r := command.Request; {
	case c.state != s:
		c.cap.saved = []savedLimit{noLimit}
		for _, h := range c.halls {
			h.doubted = c.state != nil
		}
	case r != nil && r.Kind == state.SetCap && result == (state.Result{Revision: s.Revision}):
		if save(s.Revision); s.Floors() > s.Cap && !s.Recovering {
			c.fail("cap_change", "a cap of %d W was saved under bases of %d W", s.Cap, s.Floors())
		}
	case command.Update != nil && len(command.Update.Halls) > 0 && s.Floors() > c.cap.floors && c.mayFindFloors():
		c.cap.saved = []savedLimit{noLimit}
	}
	c.state, c.changed, c.cap.floors = s, true, s.Floors()
	for i, saved := range slices.Backward(c.cap.saved) {
		if saved.revision != 0 && s.Enforced(saved.revision) {
			c.cap.saved = append([]savedLimit{{limit: saved.limit}}, c.cap.saved[i+1:]...)
			break
		}
	}
	if s.CeilingEnforcement().Standing == state.InForce {
		c.cap.saved = []savedLimit{{limit: s.Cap}}
	}
}

// mayFindFloors reports whether a hall may rightly tell the site of watts that it had not reserved.
func (c *siteChecker) mayFindFloors() bool {
	passesBase := func(e *state.Enclave) bool { return e.Hall.Terms.Floors > e.Hall.Reserved }
	return len(c.log.state.Gaps) > 0 || slices.ContainsFunc(c.log.state.Enclaves, passesBase)
}

// record returns the site's record of a hall, if the site's promises cover that hall.
func (c *siteChecker) record(h *watchedHall) *state.Enclave {
	e := c.state.Enclave(h.name)
	if e == nil || e.Hall.Serial != h.settled.Serial {
		return nil
	}
	// A hall that the backup lacks may be found at any time. Any other must be accounted for before the recovery ends.
	h.doubted = h.doubted && !e.Hall.Settled() && (c.state.Recovering || c.state.Outcome(e.Hall.Serial).Lost)
	if h.doubted {
		return nil
	}
	return e
}

func (c *siteChecker) check() {
	if !c.changed && !slices.ContainsFunc(c.halls, func(h *watchedHall) bool { return h.changed }) {
		return
	}
	c.changed = false
	for _, h := range c.halls {
		h.changed = true // time alone lowers its sums
		h.check()
	}
	if c.state == nil {
		return
	}
	var settings, bounds power.Watts
	within, settle := loweringLimit, c.halls[0].settle
	c.cap.needed, c.cap.stuck = c.state.Floors(), 0
	for _, h := range c.halls {
		c.checkLeft(h)
		e := c.record(h)
		if e == nil {
			continue
		}
		excused := c.checkHall(h, e)
		settings, bounds, settle = settings+h.theCap().settings-excused, bounds+h.theCap().bounds-excused, max(settle, h.settle)
		c.cap.stuck += max(h.theCap().needed+h.theCap().stuck-excused-e.Hall.Reserved, 0) // the site's floors are the bases
	}
	if c.cap.saved[0] == noLimit {
		within = forGood
	}
	c.cap.waitForRoom(c.world, settle, func() { c.changed = true })
	switch held := c.state.Floors() + c.state.Held(); {
	case settings > c.cap.inForce(c.now, within):
		c.fail("cap", "the site's settings may sum to %d W with %d W in force", settings, c.cap.inForce(c.now, within))
	case bounds > c.cap.inForce(c.now, within+settle):
		c.fail("cap", "the site's bounds may sum to %d W with %d W in force", bounds, c.cap.inForce(c.now, within+settle))
	case held > c.cap.forLedger():
		c.fail("cap", "the site's ledger holds %d W with %d W in force", held, c.cap.forLedger())
	}
}

// checkLeft holds the cap of a hall that has left to what the site reserves for it.
func (c *siteChecker) checkLeft(h *watchedHall) {
	e := c.state.Enclave(h.name)
	if e != nil && e.Hall.Serial == h.left.Serial && !e.Hall.Doubted && h.log.state.Cap > e.Hall.Floors() {
		c.fail("cap", "%s has left with a cap of %d W, but the site reserves %d W", h.name, h.log.state.Cap, e.Hall.Floors())
	}
}

// checkHall holds a hall to what the site's ledger has for it. It returns the floors that the site may not have made room for yet.
func (c *siteChecker) checkHall(h *watchedHall, e *state.Enclave) (excused power.Watts) {
	allowed := e.Hall.Reserved + e.Held
	if s := h.log.state; s.Created() && s.Floors()+s.Held() <= e.Hall.Reserved+e.Offer && c.now.Sub(h.foundAt) > loweringLimit+h.settle {
		h.found = 0
	}
	excused = max(h.found, h.floors-e.Hall.Reserved)
	if bounds := h.theCap().bounds; bounds > allowed+excused {
		c.fail("cap", "the nodes of %s may have %d W, but the site holds a base of %d W and a loan of %d W: %s", h.name, bounds, e.Hall.Reserved, e.Held, h.potentials())
	}
	return excused
}
