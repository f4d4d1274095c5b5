package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The checker's rule for floors: once the roots have reserved all that a machine draws with
// no lease, they go on doing so. Only an operator's word that it is off, a restore that
// loses its record, or a change of the machine itself ends that.

// reserve returns what the state has reserved for a machine, and its node if that
// node's lease is for this machine.
func (n *node) reserve(s *state.State) (power.Watts, *state.Node) {
	saved := s.Node(n.name)
	if n.hasLeaseOf(saved) {
		return saved.Reserved, saved
	}
	var reserved power.Watts
	if saved != nil && saved.Addr.Addr() == n.addr.Addr() { // under its ID from before a reboot
		reserved = saved.Reserved
	}
	if n.forgotten || len(s.StraysOf(n.name)) == 0 {
		reserved = max(reserved, unclaimed(s, n.name))
	}
	for _, stray := range s.StraysOf(n.name) {
		if stray.Addr.Addr() == n.addr.Addr() {
			reserved = max(reserved, stray.Floor)
		}
	}
	return reserved, nil
}

// checkReserve holds a machine to that rule, from when its floor is first seen to be reserved.
func (c *checker) checkReserve(n *watchedNode, most potential, reserved power.Watts, own *state.Node) {
	drawn := most.floor
	if c.now < n.outdated { // no lease from before a restore is in the ledger
		drawn = max(drawn, most.setting)
	}
	if own != nil && *own.Hardware == n.Describe() {
		n.describedFloor = most.floor
	} else if own != nil && n.outgrewItsRecord(drawn, reserved) {
		n.counted = false
	}
	if n.counted && drawn > reserved {
		c.fail("cap", "%s may have %d W with no new lease, but only %d W is reserved", n, drawn, reserved)
	}
	keptAsFloor := own == nil && n.outdated == clock.Never && c.now >= n.excusedUntil
	if !n.counted && drawn <= reserved && (c.now >= n.outdated || keptAsFloor) {
		n.counted = own != nil && !own.Down || slices.ContainsFunc(c.state.StraysOf(n.name), n.is)
	}
}

// outgrewItsRecord is for a machine that was refitted under its old ID, which the roots have yet to hear. It reports whether
// they reserve all that it had before, but not the floor that it came back with. They may have covered that for a moment, while
// an acknowledgement from before was on its way. checkAnnounced demands the new floor as soon as they hear of it.
func (n *watchedNode) outgrewItsRecord(drawn, reserved power.Watts) bool {
	return n.describedFloor <= reserved && reserved < drawn && drawn == n.bootFloor
}

// replaced takes in that a machine has lost its power, and with it any lease.
func (c *checker) replaced(p *node) {
	n := c.watched(p.self())
	n.counted, n.landings, n.floorRevision, n.highestRevision = false, []landing{{Setting: p.setting, at: c.now}}, 0, 0
	n.bootFloor, n.backing = p.setting.Floor, nil
}

func (n *node) is(stray state.Stray) bool {
	return stray.Hardware != nil && stray.Hardware.ID == n.knownAs() && !stray.Assumed
}

// checkAnnounced demands that a floor is reserved by the entry that records it.
func (c *checker) checkAnnounced(u *state.Update) {
	for _, a := range u.Announcements() {
		p := c.processAt(a.Addr)
		if p == nil || p.name != a.Node {
			continue
		}
		n := c.watched(p)
		n.announced = max(n.announced, min(a.Floor, n.setting.Floor)) // It may have been sent before a restore.
		reserved, _ := n.reserve(c.state)
		if strays := c.state.StraysOf(n.name); c.holding && slices.ContainsFunc(strays, n.is) { // it has restarted as another, with a setting that it keeps
			reserved = max(reserved, strays[slices.IndexFunc(strays, n.is)].Floor)
		}
		if n.knownAs() == a.Hardware.ID && reserved < max(a.Floor, a.Hardware.Min) && !c.confirms(u, n.name) {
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
			ownIsOff := !r.Spare || own != nil && (own.Down || own.WasDown) && (own.Successor != nil && r.Succeeded != "" || own.Stage() == state.BeingRemoved && c.state.KeyIsUnused(n.name)) // --spare also covers one that is losing the lease
			n.counted = n.counted && !ownIsOff && own != nil
			if ownIsOff && n.mayOverstay() {
				c.excuseKept(n)
			}
		case own == nil || !n.counted || *own.Hardware != n.Describe(): // the roots have yet to hear of this machine
			n.forget(r.Kind)
		case r.Kind == state.SetFloor:
			n.floor, n.floorRevision = r.Watts, c.state.Revision
		case r.Kind == state.SetHardware:
			n.floorRevision, n.highest, n.highestRevision = 0, r.Max, c.state.Revision
		}
	}
}

// forget drops what a request of that kind replaces.
func (n *watchedNode) forget(kind state.Kind) {
	switch kind {
	case state.SetFloor:
		n.floorRevision = 0
	case state.SetHardware:
		n.floorRevision, n.highestRevision = 0, 0
	}
}

// checkEnforced holds a node to the last floor and highest setting that are called enforced.
func (c *checker) checkEnforced(n *watchedNode, most potential, own *state.Node) {
	if own == nil || !n.counted {
		n.floorRevision, n.highestRevision = 0, 0
		return
	}
	isDone := func(revision uint64) bool { return revision != 0 && c.state.Enforced(revision) }
	floor := min(max(n.floor, n.sheet.Min), n.sheet.Max)
	if isDone(n.floorRevision) && (most.floor != floor || most.lowestFloor != floor) {
		c.fail("cap_change", "the floor of %d W on %s is done, but the node may have %d to %d W", floor, n, most.lowestFloor, most.floor)
	}
	if n.highest != 0 && isDone(n.highestRevision) && most.setting > max(n.highest, n.sheet.Min) {
		c.fail("cap_change", "a highest setting of %d W on %s is done, but the node may have %d W", n.highest, n, most.setting)
	}
}

// need returns what a limit must leave for floors, and what is reserved for them.
func (l *watchedLimit) need(s *state.State) (needed, reserved power.Watts) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if l.has(n.Name) {
				needed, reserved = needed+max(n.Reserved, min(n.Floor, n.Range().Max), n.Range().Min, n.Dormant), reserved+n.Reserved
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

// lowered returns the reserves that end once devices have taken their lower floors.
func (l *watchedLimit) lowered(s *state.State) (watts power.Watts) {
	for _, e := range s.Enclaves {
		for _, n := range e.Members {
			if l.has(n.Name) && n.Hardware != nil {
				watts += max(n.Reserved-n.TargetFloor(), 0)
			}
		}
	}
	return watts
}

// guessesLeftOver returns what a recovery's guesses reserve above the floors, if a request forces a leaving. The cap must go to the base all the same.
func (c *checker) guessesLeftOver(l *watchedLimit, r *state.Request) (guessed power.Watts) {
	if l != c.theCap() || r.Kind != state.LeaveSite || !r.Force {
		return 0
	}
	for _, name := range c.state.NodeNames() {
		if n := c.state.Node(name); n.Unheard() && n.Guessed {
			guessed += max(n.Reserved-n.TargetFloor(), 0)
		}
	}
	return guessed
}

// checkFloorsFit is called after each entry. r is its request, if that took effect.
func (c *checker) checkFloorsFit(l *watchedLimit, r *state.Request) {
	s := c.state
	needed, reserved := l.need(s)
	if shown := l.ledger(s).floors; reserved != shown {
		c.fail("cap", "under %s, the ledger shows floors of %d W, but they sum to %d W", l, shown, reserved)
	}
	tightened := r != nil && (l.setAnew(s.Revision) || needed > l.needed)
	floorsKnown := !s.Recovering && !s.CapUnnamed()
	lowered := l.lowered(s)
	freed := max(lowered-l.beingLowered, 0)                       // by this entry, whose raises wait for that room
	if l.levelling && needed <= l.needed && reserved <= l.limit { // its raises waited before, and go on waiting
		freed = lowered
	}
	l.levelling = lowered > 0 && needed > l.limit
	if tightened && floorsKnown && needed-freed-c.guessesLeftOver(l, r) > l.limit {
		c.fail("cap_change", "a change was saved after which floors of %d W do not fit %s, %d W", needed, l, l.limit)
	}
	l.floors, l.needed, l.beingLowered = reserved, needed, lowered
}
