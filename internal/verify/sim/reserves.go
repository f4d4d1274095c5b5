package sim

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

// The checker's rule for floors: once the roots have reserved all that a machine draws with
// no lease, they go on doing so. Only an operator's word that it is off, a restore that
// loses its record, or a change of the machine itself ends that.

// reserve returns what the state has reserved for a machine, and its node if that
// node's lease is for this machine.
func (n *node) reserve(s *state.State) (power.Watts, *state.Node) {
	saved := s.Node(n.name)
	if saved != nil && saved.Hardware != nil && saved.Hardware.ID == n.id {
		return saved.Reserved, saved
	}
	var reserved power.Watts
	if saved != nil && saved.Addr.Addr() == n.addr.Addr() { // under its ID from before a reboot
		reserved = saved.Reserved
	}
	for _, stray := range s.StraysOf(n.name) {
		if stray.Addr.Addr() == n.addr.Addr() {
			reserved = max(reserved, stray.Floor)
		}
	}
	return reserved, nil
}

func (c *checker) checkReserve(n *watchedNode, most potential, reserved power.Watts, own *state.Node) {
	drawn := most.floor
	if c.now < n.outdated { // no lease from before a restore is in the ledger
		drawn = max(drawn, most.setting)
	}
	if n.counted && drawn > reserved {
		c.fail("cap", "%s may have %d W with no new lease, but only %d W is reserved", n, drawn, reserved)
	}
	if !n.counted && drawn <= reserved && c.now >= n.outdated {
		n.counted = own != nil && !own.Down || slices.ContainsFunc(c.state.StraysOf(n.name), n.is)
	}
}

// replaced takes in that a machine has lost its power, and with it any lease.
func (c *checker) replaced(p *node) {
	n := c.watched(p.self())
	n.counted, n.landings, n.floorRevision, n.highestRevision = false, []landing{{p.setting, c.now}}, 0, 0
}

func (n *node) is(stray state.Stray) bool {
	return stray.Hardware != nil && stray.Hardware.ID == n.id && !stray.Assumed
}

// checkBelieved demands that a floor is reserved by the entry that records it.
func (c *checker) checkBelieved(u *state.Update) {
	for _, a := range u.Announcements() {
		p := c.processAt(a.Addr)
		if p == nil || p.name != a.Node {
			continue
		}
		n := c.watched(p)
		reserved, _ := n.reserve(c.state)
		if n.id == a.Hardware.ID && reserved < max(a.Floor, a.Hardware.Min) && !c.confirms(u, n.name) {
			c.fail("cap", "%s announced a floor of %d W, but only %d W is reserved", n, a.Floor, reserved)
		}
	}
}

func (c *checker) confirms(u *state.Update, name string) bool {
	return slices.ContainsFunc(u.Progress, func(p state.Progress) bool { return p.Step.Node == name })
}

// saved notes a request that took effect at this revision.
func (c *checker) saved(r *state.Request) {
	names, _ := hostlist.Expand(r.Nodes) // the state has accepted it
	for i := range c.nodes {
		n := &c.nodes[i]
		if !slices.Contains(names, n.name) || n.unpowered {
			continue
		}
		_, own := n.reserve(c.state)
		switch {
		case r.Kind == state.NodesOff:
			n.counted = n.counted && r.Spare && own != nil
		case own == nil || !n.counted || *own.Hardware != n.Describe(): // the roots have yet to hear of this machine
		case r.Kind == state.SetFloor:
			n.floor, n.floorRevision = r.Watts, c.state.Revision
		case r.Kind == state.SetHardware:
			n.floorRevision, n.highest, n.highestRevision = 0, r.Max, c.state.Revision
		}
	}
}

// checkEnforced holds a node to the last floor and highest setting that are called enforced.
func (c *checker) checkEnforced(n *watchedNode, most potential, own *state.Node) {
	if own == nil || !n.counted {
		n.floorRevision, n.highestRevision = 0, 0
		return
	}
	floor := min(max(n.floor, n.sheet.Min), n.sheet.Max)
	if n.floorRevision != 0 && c.state.Enforced(n.floorRevision) && (most.floor != floor || most.lowestFloor != floor) {
		c.fail("cap_change", "the floor of %d W on %s is done, but the node may have %d to %d W", floor, n, most.lowestFloor, most.floor)
	}
	if n.highestRevision != 0 && n.highest != 0 && c.state.Enforced(n.highestRevision) && most.setting > max(n.highest, n.sheet.Min) {
		c.fail("cap_change", "a highest setting of %d W on %s is done, but the node may have %d W", n.highest, n, most.setting)
	}
}

// need returns what a limit must leave for floors, and what is reserved for them.
func (l *watchedLimit) need(s *state.State) (needed, reserved power.Watts) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if l.has(n.Name) {
				needed, reserved = needed+max(n.Reserved, n.Floor, n.Range().Min, n.Dormant), reserved+n.Reserved
			}
		}
	}
	for _, stray := range s.Strays() {
		if l.has(stray.Node) {
			needed, reserved = needed+stray.Floor, reserved+stray.Floor
		}
	}
	return needed, reserved
}

// checkFloorsFit is called after each entry. asked says that it was a request that took effect.
func (c *checker) checkFloorsFit(l *watchedLimit, asked bool) {
	s := c.state
	needed, reserved := l.need(s)
	if shown := l.books(s).floors; reserved != shown {
		c.fail("cap", "under %s, the ledger shows floors of %d W, but they sum to %d W", l, shown, reserved)
	}
	tightened := asked && (l.setAnew(s.Revision) || needed > l.needed)
	floorsKnown := !s.Recovering && !s.CapUnnamed()
	if tightened && floorsKnown && needed > l.limit {
		c.fail("cap_change", "a change was saved after which floors of %d W do not fit %s, %d W", needed, l, l.limit)
	}
	l.floors, l.needed = reserved, needed
}

// checkLost demands that no change which a restore has lost is called enforced.
func (c *checker) checkLost() {
	for _, revision := range c.lost {
		if outcome := c.state.Outcome(revision); outcome.Enforced || !outcome.Lost {
			c.fail("cap_change", "revision %d was lost in a restore, but its outcome is %+v", revision, outcome)
		}
	}
}

// restored takes in a recovery. Only the machines that have leases in the backup still count.
func (c *checker) restored(g *state.Genesis, before *state.State) {
	s := c.state
	for _, change := range before.History {
		if revision := change.Result.Revision; revision > s.Gaps[len(s.Gaps)-1].After {
			c.lost = append(c.lost, revision)
		}
	}
	c.lost = slices.DeleteFunc(c.lost, func(revision uint64) bool { return revision <= s.Gaps[len(s.Gaps)-1].After })
	named := g.Cap
	if named > s.Feed { // a raise of the feed was lost too, so the cap counts as not named
		named = 0
	}
	c.feed, c.theCap().saved = s.Feed, []savedLimit{noLimit}
	c.save(c.theCap(), named, 0)
	c.restoreCircuits()
	c.restoreSchedule()
	for i := range c.nodes {
		n := &c.nodes[i]
		_, own := n.reserve(s)
		n.counted = own != nil && *own.Hardware == n.Describe() && !n.unpowered
		n.floorRevision, n.highestRevision, n.announced = 0, 0, 0
		n.outdated = c.now.Add(loweringLimit + c.settle)
	}
}

// checkHeld demands that no grant of a recovered cluster raises anything, while it waits
// for agents, for a cap, or for its circuits to be confirmed.
func (c *checker) checkHeld(n *watchedNode, g *wire.Grant) {
	s := c.state
	if s == nil || g.Fence.Epoch != s.Epoch {
		return
	}
	waits := s.Recovering || s.CapUnnamed() || c.circuitsInDoubt || c.schedule.inDoubt
	if waits && (g.Headroom > 0 || g.Floor > n.announced) {
		c.fail("cap", "before a recovery was over, %s was granted %d W above a floor of %d W; it had a floor of %d W", n, g.Headroom, g.Floor, n.announced)
	}
}
