package sim

import (
	"cmp"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The checker keeps its own list of circuits, from the requests that were saved. So it does
// not take the roots' word for which nodes a limit covers.

func (c *checker) theCap() *watchedLimit { return c.limits[0] }

func (c *checker) circuits() []*watchedLimit { return c.limits[1:] }

// circuit returns the circuit with a name, or nil.
func (c *checker) circuit(name string) *watchedLimit {
	if i := slices.IndexFunc(c.circuits(), func(l *watchedLimit) bool { return l.circuit == name }); i >= 0 {
		return c.circuits()[i]
	}
	return nil
}

// followRequest takes in what a saved request does to the feed, the cap and the circuits.
func (c *checker) followRequest(r *state.Request) {
	revision := c.state.Revision
	switch r.Kind {
	case state.LeaveSite: // it may lower the cap, and never raises it
		if c.state.Cap < c.theCap().limit {
			c.save(c.theCap(), c.state.Cap, revision)
		}
	case state.SetFeed:
		c.feed = r.Watts
	case state.SetCap:
		c.save(c.theCap(), r.Watts, revision)
	case state.SetLimit:
		c.save(c.circuit(r.Name), r.Watts, revision)
	case state.AddCircuit:
		c.wire(state.ListedCircuit{Name: r.Name, Nodes: r.Nodes, Limit: r.Watts}, revision)
	case state.RemoveCircuit:
		c.unwire(func(name string) bool { return name == r.Name })
	case state.ImportCircuits:
		c.unwire(func(name string) bool {
			return r.Prune && !slices.ContainsFunc(r.Circuits, func(listed state.ListedCircuit) bool { return listed.Name == name })
		})
		for _, listed := range r.Circuits {
			c.wire(listed, revision)
		}
	case state.ConfirmTokens:
		c.keysInDoubt = false
	case state.ConfirmCircuits:
		c.circuitsInDoubt = false
	}
}

// wire sets a circuit's limit. One that is new, or has other nodes than before, has the time of
// a lowering to be enforced.
func (c *checker) wire(listed state.ListedCircuit, revision uint64) *watchedLimit {
	names, _ := hostlist.Expand(listed.Nodes) // the state has accepted it
	slices.Sort(names)
	names = slices.Compact(names)
	l := c.circuit(listed.Name)
	if l == nil || !slices.Equal(l.names, names) {
		c.unwire(func(name string) bool { return name == listed.Name })
		asked := cmp.Or(l, &watchedLimit{}).asked // floors under this name that do not grow may keep a deficit that a reading has made
		l = &watchedLimit{circuit: listed.Name, names: names, asked: asked, wired: c.now, saved: []savedLimit{noLimit}, above: map[string]power.Watts{}}
		c.limits = append(c.limits, l)
		for _, name := range names {
			c.around[name] = append(c.around[name], l)
		}
	}
	c.save(l, listed.Limit, revision)
	return l
}

func (c *checker) unwire(ends func(name string) bool) {
	ended := func(l *watchedLimit) bool { return l.circuit != "" && ends(l.circuit) }
	c.limits = slices.DeleteFunc(c.limits, ended)
	for name, circuits := range c.around {
		c.around[name] = slices.DeleteFunc(circuits, ended)
	}
}

// created takes in a new cluster, whose limits hold from its first instant.
func (c *checker) created(g *state.Genesis) {
	c.feed = c.state.Feed
	c.save(c.theCap(), c.state.Cap, 0)
	for _, listed := range g.Circuits {
		l := c.wire(listed, 0)
		l.saved = l.saved[1:]
	}
}

// restoreCircuits takes the circuits that a recovery has kept. Any of them may have been lowered
// since, so nothing may be leased until an operator has looked.
func (c *checker) restoreCircuits() {
	c.unwire(func(string) bool { return true })
	for _, circuit := range c.state.Circuits {
		c.wire(circuit.ListedCircuit, 0)
	}
	c.circuitsInDoubt = true
}

// checkCircuitsKept is called after each entry.
func (c *checker) checkCircuitsKept() {
	lost := func(l *watchedLimit) bool { return c.state.Circuit(l.circuit) == nil }
	if len(c.state.Circuits) != len(c.circuits()) || slices.ContainsFunc(c.circuits(), lost) {
		c.fail("cap_change", "the roots have %d circuits, which are not those that were saved: %v", len(c.state.Circuits), c.circuits())
	}
}
