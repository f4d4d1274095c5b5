package sim

import (
	"slices"
	"time"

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

// silent reports whether the node has a hold, and either hangs or may have a setting that would otherwise have run out.
func (n *watchedNode) silent(setting power.Watts) bool {
	now := n.now()
	n.backing = slices.DeleteFunc(n.backing, func(g sentGrant) bool { return g.Until <= now })
	backed := slices.ContainsFunc(n.backing, func(g sentGrant) bool { return g.Cap >= setting })
	return n.hasHung && len(n.hangs) > 0 || n.mayOverstay() && !backed
}

// waitForRoom starts the time of a lowering anew for as long as silent nodes' settings and the others' floors do not fit it.
// A lowering whose time is over gets no more. check has the sums looked at again.
func (l *watchedLimit) waitForRoom(w *world, settle time.Duration, check func()) {
	for i := range l.saved {
		saved := &l.saved[i]
		noRoom := l.stuck > 0 && l.needed+l.stuck > saved.limit+saved.excused
		blocked := noRoom && (saved.blocked || w.now <= saved.at.Add(loweringLimit+settle))
		if blocked || saved.blocked {
			saved.at = w.now
		}
		if saved.blocked && !blocked {
			w.after(loweringLimit, check)
			w.after(loweringLimit+settle, check)
		}
		saved.blocked = blocked
	}
}

// crowding is what silent nodes' settings and all floors took of a limit at some time.
type crowding struct {
	watts power.Watts
	at    clock.Time
}

func (l *watchedLimit) followCrowding(now clock.Time, memory time.Duration) {
	if l.stuck > 0 {
		latest := crowding{l.needed + l.stuck, now}
		l.crowded = append(slices.DeleteFunc(l.crowded, func(c crowding) bool { return c.watts <= latest.watts }), latest)
	}
	l.crowded = slices.DeleteFunc(l.crowded, func(c crowding) bool { return now.Sub(c.at) > memory })
}

// least returns how far a named limit or a load can cut the nodes: to their floors, and to what silent ones have had since a time.
func (l *watchedLimit) least(since clock.Time) power.Watts {
	for _, c := range l.crowded {
		if c.at >= since {
			return max(l.floors, c.watts)
		}
	}
	return l.floors
}

// keptLately reports whether the node keeps its setting, or did so within the time of a lowering.
func (n *watchedNode) keptLately() bool {
	return n.setting.Kept() || n.keptUntil != 0 && n.w.now.Add(-loweringLimit-n.sheet.Settle) < n.keptUntil
}

// excuseKept follows a restore, or an operator's wrong word that a machine is off. Its grants may then
// be in no ledger, and need not run out. endExcuse ends that once they are gone, which must be so when its machine is to have been found.
func (c *checker) excuseKept(n *watchedNode) {
	n.outdated, n.excusedUntil = clock.Never, c.now.Add(loweringLimit+c.settle)
	c.after(loweringLimit+c.settle, func() { c.changed = true })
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
// They also reserve the whole range of a machine that may hang beside its successor.
func (n *watchedNode) leased(most potential, reserved power.Watts) power.Watts {
	if n.copied && n.keptLately() || n.mayOverstay() && reserved >= n.sheet.Max {
		return min(most.headroom, max(most.setting-reserved, 0))
	}
	return most.headroom
}
