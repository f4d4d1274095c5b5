package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// probation is how long the promise counts a device at its highest setting once it obeys again.
const probation = 10 * time.Second

// delays returns the sum of the longest times that any device takes to obey, and to show it.
func (w *world) delays() time.Duration { return w.slowest().Delays() }

// longestProbation allows for a slow clock, for an agent that must start anew, and for the news to reach the log.
func (c *checker) longestProbation() time.Duration { return probation + loweringLimit + c.delays() }

// demandEndOfProbations reports whether time is healthy, once all devices obey. It is not while
// watts are set aside, and only a faulty node may keep them so.
func (c *checker) demandEndOfProbations(faulty *node) bool {
	var counted string
	if !c.await(c.longestProbation(), func() bool {
		counted = ""
		for n := range c.log.state.Overdrawn() {
			if faulty == nil || n.Name != faulty.name {
				counted = max(counted, n.Name)
			}
		}
		return counted == ""
	}) {
		c.fail("reuse", "%s obeys, but stays counted at its highest setting", counted)
	}
	return !c.anySetAside()
}

func (c *checker) anySetAside() bool {
	return slices.ContainsFunc(c.limits, func(l *watchedLimit) bool { return l.ledger(c.log.state).aside > 0 })
}

// checkBlame demands that no sensor's noise or bias, and no fault of anything else, has a sound device called overdrawn.
func (c *checker) checkBlame(u *state.Update) {
	if u == nil {
		return
	}
	for _, o := range u.Overdraws {
		if o.Draw != 0 && !c.suspects[o.Node] {
			c.fail("overdraw", "%s has always obeyed, but is called overdrawn at %d W", o.Node, o.Draw)
		}
	}
}

// visiblyOver reports whether the node draws so far above its setting that every reading must show it.
func (n *node) visiblyOver() bool {
	least := float64(n.draw()) * (1 - n.sheet.Error - n.sheet.Bias)
	return n.held != 0 && !n.sheet.Explains(power.Watts(least), n.limit())
}

// drawsOver returns a limit that the true draw passes, or nil. It excuses what the sensors may hide, and a limit
// under which every node is either at its floor or counted at its highest setting.
func (c *checker) drawsOver() *watchedLimit {
	for _, l := range c.limits {
		var drawn power.Watts
		for _, n := range c.world.nodes {
			saved := c.state.Node(n.name)
			switch {
			case saved == nil || !l.has(n.name) || n.unpowered:
			case n.visiblyOver() || saved.SetAside() > 0 || n.shadow:
				drawn += n.draw()
			default:
				drawn += min(n.draw(), n.limit())
			}
		}
		if b := l.ledger(c.state); drawn > max(b.limit, b.floors+b.aside) && !l.advisory {
			return l
		}
	}
	return nil
}

// watchOverdraw lets time pass. The draw must fit within 5 s of a device's first high reading, plus the devices' delays,
// and a node that has once been counted at its highest setting must stay so for as long as it draws above its grant.
// It returns the nodes whose readings are high at its end.
func (c *checker) watchOverdraw(length time.Duration) []*node {
	began, counted := map[*node]clock.Time{}, map[*node]bool{}
	caught := map[*node]clock.Time{} // a node that is barely over may have a high reading all the same
	c.await(length, func() bool {
		recent := false
		for _, n := range c.world.nodes {
			saved := c.state.Node(n.name)
			if saved == nil || saved.SetAside() == 0 {
				caught[n] = c.now
			}
			if saved == nil || !n.visiblyOver() {
				recent = recent || caught[n] < c.now && c.now.Sub(caught[n]) < loweringLimit
				began[n], counted[n] = 0, false
				continue
			}
			if began[n] == 0 {
				began[n] = c.now
			}
			due := c.now.Sub(began[n]) > loweringLimit+c.delays()
			if (due || counted[n]) && saved.Reserved+saved.SetAside() < n.sheet.Max {
				c.fail("overdraw", "%s draws %d W above a setting of %d W, and is not counted at its highest", n, n.draw(), n.limit())
			}
			recent, counted[n] = recent || !due, saved.SetAside() > 0
		}
		if l := c.drawsOver(); l != nil && !recent {
			c.fail("overdraw", "the draw passes %s: %s", l, c.potentials())
		}
		return false
	})
	return slices.DeleteFunc(slices.Clone(c.world.nodes), func(n *node) bool { return !counted[n] || c.now.Sub(began[n]) < c.delays() })
}

// watchProbation follows the release of all devices. Those that drew above their grants until then stay counted.
func (c *checker) watchProbation(released []*node) {
	forgiven := func(n *node) bool { return c.state.Node(n.name).SetAside() == 0 }
	if c.await(probation-c.delays(), func() bool { return slices.ContainsFunc(released, forgiven) }) {
		c.fail("overdraw", "a device is trusted before its readings have obeyed for %v", probation)
	}
}
