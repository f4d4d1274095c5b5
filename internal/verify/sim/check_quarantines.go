package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// watchedDevice is what the roots have on record against one machine's device.
type watchedDevice struct {
	doubted    clock.Time // since when it has been in quarantine or under test; 0 if it is not, or if a restore brought that back
	distrusted clock.Time // since when it has been in quarantine; 0 if it is not
	trusted    clock.Time // when its last quarantine ended; 0 for never
}

// followDevices is called after each entry. No device that has been stuck throughout may pass its test.
func (c *checker) followDevices(u *state.Update, restored bool) {
	for i := range c.nodes {
		n, d := &c.nodes[i], &c.nodes[i].record
		_, own := n.reserve(c.state)
		passed := u != nil && own != nil && slices.ContainsFunc(u.Trials, func(t state.Trial) bool { return t.Node == n.name && !t.On && t.Stray == 0 })
		if passed && d.doubted != 0 && n.disobeys && n.stuckSince < d.doubted {
			c.fail("cap", "%s has passed its test, though its device is stuck", n)
		}
		quarantined := own != nil && own.OnTrial || slices.ContainsFunc(c.state.StraysOf(n.name), func(stray state.Stray) bool {
			return stray.OnTrial && stray.Hardware != nil && stray.Hardware.ID == n.id
		})
		doubted := quarantined || own != nil && own.Testing
		switch {
		case !doubted || restored:
			d.doubted = 0
		case d.doubted == 0 && !c.state.Recovering:
			d.doubted = c.now
		}
		switch {
		case !quarantined && d.distrusted != 0:
			d.distrusted, d.trusted = 0, c.now
			c.after(loweringLimit+c.settle, func() { c.changed = true })
		case !quarantined || c.state.Recovering:
			d.distrusted = 0
		case d.distrusted == 0:
			d.distrusted = c.now
			c.after(loweringLimit+c.settle, func() { c.changed = true })
		}
	}
}

// countReserve adds what a stuck device may draw beyond its bound, once its quarantine has had the time of a lowering.
func (c *checker) countReserve(n *watchedNode, most potential, reserved power.Watts) {
	d, lowering := n.record, loweringLimit+c.settle
	mayBeTested := d.distrusted != 0 || d.trusted != 0 && c.now < d.trusted.Add(lowering) || n.agent != nil && n.agent.OnTrial()
	if !mayBeTested {
		return
	}
	due := d.distrusted != 0 && c.now >= d.distrusted.Add(lowering) && n.disobeys && n.stuckSince != clock.Never && n.counted
	for _, l := range append([]*watchedLimit{c.theCap()}, c.around[n.name]...) {
		if l.ranges += max(n.sheet.Max-reserved, 0); due {
			l.reserve += max(n.sheet.Max-most.setting, 0)
		}
	}
}

// checkReserves demands that no other node has the watts that such a device may draw. Where the limit
// has no room for all devices that are in quarantine, or just were, only their tests may take watts.
func (c *checker) checkReserves(l *watchedLimit) {
	if l.reserve == 0 {
		return
	}
	lowering := loweringLimit + c.settle
	least := l.least(c.now.Add(-lowering)) // a node that hangs cannot make room
	if limit := max(l.inForce(c.now, lowering), least+l.ranges) + l.found; l.bounds+l.reserve > limit {
		c.fail("cap", "under %s, the bounds and a reserve of %d W may sum to %d W with %d W in force: %s", l, l.reserve, l.bounds+l.reserve, limit, c.potentials())
	}
}
