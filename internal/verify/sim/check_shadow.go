package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// watchedStage is what the checker knows of whether a limit is promised.
type watchedStage struct {
	advisory bool       // the roots say so
	enforced bool       // they have had it as not advisory, with a node that enforces
	begun    clock.Time // when it last ended being advisory; 0 if it never has
}

// followShadow is called after each entry. saved is its request, if that took effect.
func (c *checker) followShadow(command state.Command, saved *state.Request, restored bool) {
	if command.Update != nil {
		for _, a := range command.Update.Announcements() {
			if p := c.processAt(a.Addr); p != nil && p.name == a.Node && a.Hardware.Shadow && !c.state.HasEndedKey(&a) {
				if n := c.watched(p); n.uncapped() { // or the word is a late one, and says nothing of a later time in shadow
					n.toldShadow = c.now
				}
			}
		}
	}
	var accepted []string
	if saved != nil && saved.Kind == state.ShadowNodes {
		accepted, _ = hostlist.Expand(saved.Nodes) // the state has accepted it
	}
	for _, l := range c.limits {
		advisory := c.state.Standing.Advisory()
		if circuit := c.state.Circuit(l.circuit); circuit != nil {
			advisory = circuit.Standing.Advisory()
		}
		switch {
		case advisory && l.enforced && !restored && !slices.ContainsFunc(accepted, l.has):
			c.fail("shadow", "%s was enforced, and has become advisory with no operator's word", l)
		case l.advisory && !advisory && !restored:
			l.saved, l.begun = []savedLimit{noLimit}, c.now
			c.save(l, l.limit, 0)
			c.checkAllEnforce(l)
		}
		l.advisory, l.enforced = advisory, !advisory && (l.enforced && !restored || c.anyEnforces(l))
		c.checkUncapped(l, restored)
	}
}

func (c *checker) anyEnforces(l *watchedLimit) bool {
	return c.state.Format() >= 3 && slices.ContainsFunc(c.world.nodes, func(n *node) bool {
		saved := c.state.Node(n.name)
		return saved != nil && l.has(n.name) && saved.Hardware != nil && !saved.Hardware.Shadow
	})
}

// checkAllEnforce demands that a limit ends being advisory only once each of its nodes has been heard to enforce.
func (c *checker) checkAllEnforce(l *watchedLimit) {
	for _, e := range c.state.Enclaves {
		for _, n := range e.Members {
			if l.has(n.Name) && (n.Hardware == nil || n.Hardware.Shadow) {
				c.fail("shadow", "%s is no longer advisory, though %s is not known to enforce", l, n.Name)
			}
		}
	}
}

// checkUncapped demands that a limit which is not advisory counts each machine at its highest setting, from when
// the roots are told that it is in shadow until it has left that and settled. An advisory one sets nothing aside for it.
func (c *checker) checkUncapped(l *watchedLimit, restored bool) {
	var uncapped, overdrawn power.Watts
	for i := range c.nodes {
		n := &c.nodes[i]
		reserved, own := n.reserve(c.state)
		if restored || !n.counted || n.capped != 0 && n.toldShadow < n.capped && n.capped <= c.now {
			n.toldShadow = 0
		}
		if own != nil && own.Guard().Shadow && own.Overdraw != 0 {
			c.fail("shadow", "%s is in shadow, and is called overdrawn", n)
		}
		if n.toldShadow != 0 && n.uncapped() && l.has(n.name) {
			uncapped += max(n.sheet.Max-reserved, 0)
		}
	}
	for n := range c.state.Overdrawn() {
		overdrawn += n.SetAside()
	}
	if aside := l.ledger(c.state).aside; l.advisory && aside > overdrawn || !l.advisory && aside < uncapped {
		c.fail("shadow", "%s sets %d W aside, and its machines in shadow may draw %d W above their floors", l, aside, uncapped)
	}
}

// checkNotEnforced demands that no change of an advisory limit is called enforced, and then forgets those changes.
func (c *checker) checkNotEnforced(l *watchedLimit) {
	if last := l.saved[len(l.saved)-1]; last.revision == c.state.Revision && c.state.Enforced(last.revision) {
		c.fail("shadow", "%s is advisory, and a change of it is called enforced", l)
	}
	l.saved = []savedLimit{noLimit, {limit: l.limit}}
}

// unknownShadow names a machine of which the roots do not know whether it is in shadow, if there is one.
func (c *checker) unknownShadow() string {
	for _, n := range c.world.nodes {
		_, own := n.reserve(c.log.state)
		if !n.unpowered && own != nil && (own.Uncapped != 0) != n.shadow {
			return "the roots do not know whether " + n.name + " is in shadow"
		}
	}
	return ""
}

// needlesslyAdvisory names a limit that is advisory though it has nodes which enforce, if there is one.
func (c *checker) needlesslyAdvisory() string {
	for _, l := range c.limits {
		if l.advisory && c.anyEnforces(l) {
			return l.String() + " is still advisory"
		}
	}
	return ""
}

// demandNoCuts lets time pass, in which no node that enforces, and is under none but advisory limits, may be cut.
func (c *checker) demandNoCuts(length time.Duration) {
	had := map[*node]power.Watts{}
	c.await(length, func() bool {
		for _, n := range c.world.nodes {
			_, own := n.reserve(c.log.state)
			bound := slices.ContainsFunc(c.limits, func(l *watchedLimit) bool { return !l.advisory && l.has(n.name) })
			if n.shadow || own == nil || bound || own.Leaving != 0 {
				had[n] = 0
				continue
			}
			if n.limit() < had[n] && n.limit() < own.Grantable().Max {
				c.fail("shadow", "%s is under no limit that is enforced, and was cut from %d W to %d W", n, had[n], n.limit())
			}
			had[n] = n.limit()
		}
		return false
	})
}
