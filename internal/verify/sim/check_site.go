package sim

import (
	"cmp"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/node/device"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/offers"
	"wattlease/internal/root/state"
)

// Each hall has a checker of its own, as any cluster does. The site's checker takes their sums, and
// holds each hall to its base and its loan, and all together to the site's cap. That covers a hall from the site's first word
// of its joining until it has left and is removed or given another cap. A restore of the site keeps the earlier caps in force.

// siteChecker judges a site after every step.
type siteChecker struct {
	*world
	halls   []*watchedHall
	state   *state.State // the last that was created
	cap     watchedLimit
	changed bool // the site's state has, since the last check

	found   power.Watts // what halls have told of floors or kept loans beyond their bases, since the cap was last in force
	inDoubt bool        // the site was recovering at the last check, or had yet to account for a hall

	loads       watchedLoads // the site's own
	promises    watchedPromises
	loadsResume clock.Time // no load is checked before, after a recovery
}

// watchedHall is what the site's checker knows of one hall.
type watchedHall struct {
	*storm
	name    string
	settled wire.HallID // under which it has said that it keeps to a base; zero while it is in no site
	doubted bool        // the site was restored, and has yet to account for it
	offered clock.Time  // when an offer of the site last reached one of its roots
	floors  power.Watts // reserved after its last entry
	found   power.Watts // floors that it has found, and may not have made room for yet
	foundAt clock.Time
	excused power.Watts // as checkHall last returned
	left    wire.HallID // that it has left in good order, until an operator sets its cap or joins it again
	removed wire.HallID // the site's operator has said that it is off the feed

	joining    wire.HallID // that it is joining, until it settles or comes to allow more than it did when it asked
	joinsWith  power.Watts // what it then allowed
	announced  bool        // the site has heard of that joining
	formerLoan power.Watts // what it still held for the hall then, after a forced leaving
	reserved   power.Watts // by the site, after the site's last entry

	loads     watchedLoads
	joined    clock.Time  // since when the site's promises cover its loads; 0 while they do not
	apart     clock.Time  // when it and the site could last not agree on anything
	everFound power.Watts // all floors that it has found

	distrusted clock.Time // when one of its devices last disobeyed, or was in quarantine
	mostKept   recentMost // of what no cut at the site could take from it
	mostBase   recentMost // a lower base has the time of a lowering, also for a raise that was under way
}

// onCommit is an observer of entries alone.
type onCommit func(state.Command, state.Result)

func (onCommit) sent(_, _ *process, _ wire.Message)             {}
func (onCommit) received(_, _ *process, _ wire.Message)         {}
func (onCommit) handled(*process, wire.Message)                 {}
func (onCommit) extending(*node, uint64, device.Setting)        {}
func (onCommit) landed(*node)                                   {}
func (f onCommit) committed(c state.Command, done state.Result) { f(c, done) }

// onReceipt is an observer of the messages that arrive.
type onReceipt struct {
	onCommit
	follow func(to *process, m wire.Message)
}

func (o onReceipt) received(_, to *process, m wire.Message) { o.follow(to, m) }

func (h *watchedHall) followMessage(to *process, m wire.Message) {
	if _, isOffer := m.(*wire.HallOffer); isOffer && to.w == h.world {
		h.offered = h.now
	}
}

func newSiteChecker(site *world, halls []*watchedHall) *siteChecker {
	c := &siteChecker{world: site, halls: halls, loads: watchedLoads{}}
	site.observers, site.afterStep = append(site.observers, onCommit(c.committed)), c.check
	for _, h := range halls {
		h.observers, h.loads = append(h.observers, onReceipt{h.followEntry, h.followMessage}), watchedLoads{}
	}
	return c
}

func (h *watchedHall) followEntry(command state.Command, result state.Result) {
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
		h.found, h.foundAt, h.everFound = h.found+s.Floors()-h.floors, h.now, h.everFound+s.Floors()-h.floors
	}
	h.floors = s.Floors()
	h.followJoining(command)
	h.followLoads(command, result)
}

func (h *watchedHall) followJoining(command state.Command) {
	switch s := h.log.state; {
	case s.Tie == nil || !s.Tie.New || command.Genesis != nil:
		h.joining = wire.HallID{}
	case s.Tie.Joined == s.Revision:
		h.joining, h.joinsWith, h.announced = s.Tie.HallID, s.Terms().Joining, false
		h.removed = wire.HallID{}
	case s.Terms().Joining > h.joinsWith:
		h.joining = wire.HallID{}
	default:
		h.joinsWith = s.Terms().Joining
	}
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
	c.loads.follow(c.world, command, result)
	c.promises.follow(c.world, command, result)
	save := func(revision uint64) {
		c.cap.saved = append(c.cap.saved, savedLimit{limit: s.Cap, revision: revision, at: c.now})
		c.after(loweringLimit, func() { c.changed = true })
	}
	switch r := command.Request; {
	case c.state != s:
		c.cap.saved = []savedLimit{{limit: max(c.cap.forLedger(), s.Floors()+s.Held())}}
		save(0)
		for _, h := range c.halls {
			h.doubted = c.state != nil
			if e := s.Enclave(h.name); e != nil && h.removed.Serial == e.Hall.Serial { // others may still have its base
				c.cap.saved[0].excused += e.Hall.Floors()
			}
		}
	case r != nil && r.Kind == state.SetCap && result == (state.Result{Revision: s.Revision}):
		if save(s.Revision); s.Floors() > s.Cap && !s.Recovering {
			c.fail("cap_change", "a cap of %d W was saved under bases of %d W", s.Cap, s.Floors())
		}
	case r != nil && r.Kind == state.RemoveHall && result == (state.Result{Revision: s.Revision}):
		h := c.halls[slices.IndexFunc(c.halls, func(h *watchedHall) bool { return h.name == r.Name })]
		h.removed = cmp.Or(h.place(), h.removed)
	case r != nil && r.Kind == state.ConfirmLimits && s.Cap != c.cap.limit:
		save(0)
	}
	c.state, c.changed, c.cap.floors, c.cap.limit = s, true, s.Floors(), s.Cap
	for _, h := range c.halls {
		c.followRecord(h, command.Update)
	}
	for i, saved := range slices.Backward(c.cap.saved) {
		if saved.revision != 0 && s.Enforced(saved.revision) {
			c.cap.saved = append([]savedLimit{{limit: saved.limit}}, c.cap.saved[i+1:]...)
			break
		}
	}
	if c.callsCapInForce() {
		c.cap.saved, c.found = []savedLimit{{limit: s.Cap}}, 0
	}
}

func (c *siteChecker) callsCapInForce() bool {
	return c.state.CeilingEnforcement().Standing == state.InForce
}

// followRecord excuses exactly the watts that a hall has rightly told of, and that the site had not reserved:
// a base that a recovery had lost, or floors that pass the base.
func (c *siteChecker) followRecord(h *watchedHall, u *state.Update) {
	e, before := c.state.Enclave(h.name), h.reserved
	if h.reserved = 0; e == nil {
		return
	}
	h.reserved = e.Hall.Floors()
	if u == nil || !slices.ContainsFunc(u.Halls, func(r state.HallReport) bool { return r.Hall == h.name }) {
		return
	}
	if own := h.log.state; own.Tie != nil && h.joining.Serial == e.Hall.Serial && e.Manager.Run >= own.RankLead+own.Tie.Joined && !h.announced {
		h.announced, h.formerLoan = true, e.Held
	}
	for _, r := range u.Halls {
		if r.Hall == h.name && r.Holding != 0 { // a restored site has found a loan that silent nodes keep
			c.found += min(e.Held, r.Holding)
		}
	}
	switch found := max(h.reserved-before, 0); {
	case e.Hall.Doubted && e.Hall.Published.Version == c.state.FenceAt(c.state.Revision) || h.doubted:
		for i := range c.cap.saved {
			c.cap.saved[i].excused += found
		}
	case e.Hall.Terms.Floors > e.Hall.Reserved:
		c.found += found
	}
}

// record returns the site's record of a hall, if the site must have accounted for that hall.
func (c *siteChecker) record(h *watchedHall) *state.Enclave {
	e := c.state.Enclave(h.name)
	if e == nil || e.Hall.Serial != h.place().Serial {
		return nil
	}
	// A hall that the backup lacks may be found at any time. Any other must be accounted for before the recovery ends.
	h.doubted = h.doubted && !e.Hall.Settled() && (c.state.Recovering || c.state.Outcome(e.Hall.Serial).Lost || h.settled.Serial == 0)
	if h.doubted {
		return nil
	}
	return e
}

// place returns the hall that the cluster is, is known to be joining, or has left. It is zero if the site's promises do not cover the cluster.
func (h *watchedHall) place() wire.HallID {
	place := cmp.Or(h.settled, h.left)
	if place == h.removed {
		place = wire.HallID{}
	}
	if h.announced {
		return cmp.Or(place, h.joining)
	}
	return place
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
	settle := c.sumHalls()
	c.waitOutDoubts(settle)
	c.cap.waitForRoom(c.world, settle, func() { c.changed = true })
	c.checkLoads(settle)
	c.checkPromises(settle)
	forSettings, forBounds := c.cap.inForce(c.now, loweringLimit), c.cap.inForce(c.now, loweringLimit+settle)
	switch held := c.state.Floors() + c.state.Held(); {
	case c.cap.settings > forSettings:
		c.fail("cap", "the site's settings may sum to %d W with %d W in force", c.cap.settings, forSettings)
	case c.cap.bounds > forBounds:
		c.fail("cap", "the site's bounds may sum to %d W with %d W in force", c.cap.bounds, forBounds)
	case held > c.cap.forLedger()+c.found:
		c.fail("cap", "the site's ledger holds %d W with %d W in force", held, c.cap.forLedger())
	}
}

// sumHalls adds up what the halls may have, and returns how long the slowest takes to settle.
func (c *siteChecker) sumHalls() time.Duration {
	sum, settle := &c.cap, c.halls[0].settle
	sum.settings, sum.bounds, sum.needed, sum.stuck = 0, 0, c.state.Floors(), 0
	for _, h := range c.halls {
		c.checkLeft(h)
		var excused, base power.Watts
		switch e := c.record(h); {
		case e != nil:
			excused, base = c.checkHall(h, e), e.Hall.Reserved
		case h.doubted && h.place().Serial != 0 && h.place() != h.joining && c.state.Recovering:
			excused = max(h.found, h.excused)
		default:
			continue
		}
		own := h.theCap()
		sum.settings, sum.bounds, settle = sum.settings+own.settings-excused, sum.bounds+own.bounds-excused, max(settle, h.settle)
		sum.stuck += max(h.outOfReach()-excused-base, 0) // the site's floors are the bases
	}
	return settle
}

// outOfReach returns what no lowering at the site can take from the hall. One whose nodes all keep their settings keeps all of those without its site.
func (h *watchedHall) outOfReach() power.Watts {
	own, tie := h.theCap(), h.log.state.Tie
	if tie != nil && tie.Known.WholeHold() == datasheet.KeepSetting && h.now.Sub(h.offered) > offers.GiveUpAfter {
		return max(own.settings, own.needed+own.stuck)
	}
	return own.needed + own.stuck
}

// waitOutDoubts lets the time for each cap begin once a restored site has heard all its halls.
func (c *siteChecker) waitOutDoubts(settle time.Duration) {
	was := c.inDoubt
	c.inDoubt = c.state.Recovering || slices.ContainsFunc(c.state.Enclaves, func(e *state.Enclave) bool { return e.Hall.Doubted })
	if was || c.inDoubt {
		for i := 1; i < len(c.cap.saved); i++ {
			c.cap.saved[i].at = max(c.cap.saved[i].at, c.now)
		}
	}
	if was && !c.inDoubt {
		c.after(loweringLimit, func() { c.changed = true })
		c.after(loweringLimit+settle, func() { c.changed = true })
	}
}

// checkLeft holds the cap of a hall that has left to what the site reserves for it.
func (c *siteChecker) checkLeft(h *watchedHall) {
	e := c.state.Enclave(h.name)
	if e != nil && e.Hall.Serial == h.left.Serial && !e.Hall.Doubted && h.log.state.Cap > e.Hall.Floors() {
		c.fail("cap", "%s has left with a cap of %d W, but the site reserves %d W", h.name, h.log.state.Cap, e.Hall.Floors())
	}
}

// checkHall holds a hall to what the site's ledger has for it. It returns the watts that the site may not have made room for yet.
func (c *siteChecker) checkHall(h *watchedHall, e *state.Enclave) (excused power.Watts) {
	base, joining := e.Hall.Reserved, power.Watts(0)
	if h.place() == h.joining { // it keeps what it had, and the site must say so
		base, joining = e.Hall.Floors(), e.Joining()
	} else if e.Hall.Terms.Left { // its cap covers the floors that it last told of, and so does the site
		base = e.Hall.Floors()
	}
	allowed := base + e.Held + joining
	if s := h.log.state; s.Created() && s.Floors()+s.Held() <= e.Hall.Reserved+e.Offer && c.now.Sub(h.foundAt) > loweringLimit+h.settle {
		h.found = 0
	}
	excused = max(h.found, h.floors-e.Hall.Reserved)
	if bounds := h.theCap().bounds; bounds > allowed+max(h.found, h.floors-base) {
		c.fail("cap", "the nodes of %s may have %d W, but the site holds a base of %d W and a loan of %d W: %s", h.name, bounds, e.Hall.Reserved, e.Held, h.potentials())
	}
	if h.excused = excused; !c.callsCapInForce() {
		excused += joining
		if h.place() == h.joining { // the floors that it told of may since have become leases
			h.formerLoan = min(h.formerLoan, e.Held)
			excused = max(excused, base-e.Hall.Reserved+joining+h.formerLoan)
		}
	}
	return excused
}
