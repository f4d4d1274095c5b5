package sim

import (
	"slices"

	"wattlease/internal/base/clock"
	"wattlease/internal/root/state"
)

// watchedDevice is what the roots have on record against one machine's device.
type watchedDevice struct {
	doubted clock.Time // since when it has been in quarantine or under test; 0 if it is not, or if a restore brought that back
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
	}
}
