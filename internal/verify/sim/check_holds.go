package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/protocol/wire"
)

// checkKeep demands that only a cluster with holds makes grants that have no deadline.
func (c *checker) checkKeep(n *watchedNode, g *wire.Grant) {
	n.toldToKeep = n.toldToKeep || g.Keep
	if g.Keep && !c.holding {
		c.fail("floor_on_cutoff", "%s was told to keep its setting", n)
	}
}

// mayOverstay reports whether the node may keep a setting past its deadline.
func (n *watchedNode) mayOverstay() bool { return n.toldToKeep || n.hasHung }

// mayHaveSilentHolds reports whether a lowering may rightly take more than its 5 s. It is then judged only once it is called enforced.
func (c *checker) mayHaveSilentHolds(l *watchedLimit) bool {
	return slices.ContainsFunc(c.world.nodes, func(n *node) bool { return l.has(n.name) && (n.hasHung || c.nodes[n.number].keptLately()) })
}

// keptLately reports whether the node keeps its setting, or did so within the time of a lowering.
func (n *watchedNode) keptLately() bool {
	return n.setting.Kept() || n.keptUntil != 0 && n.w.now.Add(-loweringLimit-n.sheet.Settle) < n.keptUntil
}

// excuseKept follows a restore, or an operator's wrong word that a machine is off. Its grants may then
// be in no ledger, and need not run out. endExcuse ends that once they are gone.
func (c *checker) excuseKept(n *watchedNode) {
	n.outdated, n.excusedUntil = clock.Never, c.now.Add(loweringLimit+c.settle)
}

// endExcuse also demands that a node whose change from `keep` is done has a deadline again.
func (c *checker) endExcuse(n *watchedNode, most potential) {
	if !c.holding {
		return
	}
	if n.keptUntil = min(n.keptUntil, c.now); n.setting.Kept() {
		n.keptUntil = clock.Never
	}
	_, own := n.reserve(c.state)
	confirmed := own != nil && !own.Unconfirmed && !own.Down && !own.WasDown
	if n.outdated == clock.Never && c.now >= n.excusedUntil && (most.headroom == 0 || confirmed) {
		n.outdated = 0
	}
	if confirmed && c.now >= n.outdated && n.setting.Kept() && n.setting.Cap > n.setting.Floor && own.Hold() != datasheet.KeepSetting {
		c.fail("floor_on_cutoff", "%s keeps its setting, though its hold is %v", n, own.Hold())
	}
}

// leased returns what its enclave's line must hold for a machine. A copy that keeps its setting
// through a restart comes back under another ID, and the roots then reserve that setting as its floor.
func (n *watchedNode) leased(most potential, reserved power.Watts) power.Watts {
	if n.copied && n.keptLately() {
		return min(most.headroom, max(most.setting-reserved, 0))
	}
	return most.headroom
}
