package sim

import (
	"slices"

	"wattlease/internal/protocol/wire"
	"wattlease/internal/root/state"
)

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
		c.lost = append(c.lost, change.Result.Revision)
	}
	lastKept := s.Gaps[len(s.Gaps)-1].After
	c.lost = slices.DeleteFunc(c.lost, func(revision uint64) bool { return revision <= lastKept })
	named := g.Cap
	floors := s.LowestCap() - s.Schedule.Loaded
	// A cap that `cap set` would refuse counts as not named, unless only loads keep it from fitting and it is no lowering.
	if named > s.Feed || named < s.LowestCap() && (named < max(floors, s.FormerCap) || s.Format() < state.Format6) {
		named = 0
	}
	c.feed, c.theCap().saved = s.Feed, []savedLimit{noLimit}
	c.save(c.theCap(), named, 0)
	c.restoreCircuits()
	c.restoreSchedule()
	c.keysInDoubt = true
	c.changes = nil
	for i := range c.nodes {
		n := &c.nodes[i]
		_, own := n.reserve(s)
		n.counted = own != nil && *own.Hardware == n.Describe() && !n.unpowered
		n.floorRevision, n.highestRevision, n.announced = 0, 0, 0
		n.outdated = c.now.Add(loweringLimit + c.settle)
		if c.holding {
			c.excuseKept(n)
		}
	}
}

// checkNoRaise demands that no grant of a recovered cluster raises anything, while it waits
// for agents, for a cap, or for a confirmation.
func (c *checker) checkNoRaise(n *watchedNode, g *wire.Grant) {
	s := c.state
	if s == nil || g.Fence.Epoch != s.Epoch {
		return
	}
	unconfirmed := c.circuitsInDoubt || c.schedule.inDoubt || c.keysInDoubt
	waits := s.Recovering || s.CapUnnamed() || unconfirmed
	if n.setting.Kept() && g.Floor <= n.setting.Cap { // it announces that setting too, and has it for good, like a floor
		n.announced = max(n.announced, g.Floor)
	}
	if waits && (g.Headroom > 0 || g.Floor > n.announced) {
		c.fail("cap", "before a recovery was over, %s was granted %d W above a floor of %d W; it had a floor of %d W", n, g.Headroom, g.Floor, n.announced)
	}
}
