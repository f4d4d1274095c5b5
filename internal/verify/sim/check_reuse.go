package sim

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/ideal"
	"wattlease/internal/verify/reuse"
	"wattlease/internal/verify/scenario"
)

// demandOrder fails a healed world unless it is soon wholly in order, as the start of a story needs.
func (c *checker) demandOrder() {
	c.await(forGood, c.watchEndOf(c.disorder, nil))
	c.checkHistory()
}

// demandRecovery is demandOrder for the end of a story, after which the world must go on using its watts.
func (c *checker) demandRecovery() {
	c.demandLastingEndOf(c.disorder, nil)
	c.checkHistory()
}

// demandService fails a world unless it soon serves its clients and its sound nodes, though a fault lasts.
func (c *checker) demandService(faulty *node) { c.await(forGood, c.watchEndOf(c.outage, faulty)) }

// trouble names something that is amiss, apart from one faulty node, or returns nothing.
type trouble func(faulty *node) string

// demandLastingEndOf applies both of the promise's rules at once: every node must get its share in time,
// and no debt may keep coming back.
func (c *checker) demandLastingEndOf(t trouble, faulty *node) {
	ended := c.watchEndOf(t, faulty)
	c.await(forGood, func() bool { return c.outage(faulty) == "" })
	c.demandNoDebts(faulty)
	c.await(forGood, ended)
}

// watchEndOf fails the run unless a moment comes in time at which the trouble is over and every node has its share.
// It looks on while other checks let time pass. The devices get time to show the last change of demand.
func (c *checker) watchEndOf(t trouble, faulty *node) (ended func() bool) {
	begun, over := c.now, false
	var look func()
	look = func() {
		c.clearMended()
		amiss, limit := t(faulty), reuseLimit+reuse.Delays(c.slowest())
		inOrder := amiss == ""
		if inOrder {
			amiss, limit = c.misallocation(faulty), limit+reuse.ReactionTime
		}
		switch {
		case amiss == "":
			over = true
		case c.now.Sub(begun) < limit:
			c.after(reuse.SamplePeriod, look)
		case inOrder:
			c.missWatts("after a healthy %v, %s: %s", limit, amiss, c.potentials())
			over = true
		default:
			c.fail("reuse", "after a healthy %v, %s: %s", limit, amiss, c.potentials())
		}
	}
	look()
	return func() bool { return over }
}

// outage names what keeps the cluster from serving its clients or from knowing its machines, if anything does.
func (c *checker) outage(faulty *node) string {
	switch {
	case !c.log.state.Created():
		return "there is no cluster"
	case c.unanswered():
		return "a request has no answer"
	case c.missingMachine != nil && c.missingMachine(faulty) != "":
		return c.missingMachine(faulty)
	}
	return ""
}

// disorder names an outage, or a change that is not yet complete.
func (c *checker) disorder(faulty *node) string {
	s := c.log.state
	if outage := c.outage(faulty); outage != "" {
		return outage
	}
	if len(s.Pending) > 0 {
		return fmt.Sprintf("revision %d is not enforced", s.Pending[0].Revision)
	}
	if slices.ContainsFunc(c.roots, func(r *rootProcess) bool { return !r.caughtUp() }) {
		return "a root has not caught up"
	}
	for _, n := range c.world.nodes {
		if _, saved := n.reserve(s); saved != nil && (saved.Leaving != 0 && !c.isRegrouping(saved) || n.setting.Floor != saved.TargetFloor()) {
			return n.name + " has not finished a move or a change of floor"
		}
	}
	return ""
}

// isRegrouping reports whether the roots have themselves just begun to move a node. That has the time of any other move, from its own start.
func (c *checker) isRegrouping(n *state.Node) bool {
	began, found := c.regroupings[n.Leaving]
	return found && c.now.Sub(began) < reuseLimit+reuse.Delays(c.slowest())
}

// share is a registered node's watts above its floor.
type share struct {
	*node
	ideal.Node // whose span is of the range that both its sheet and its device allow
	has        power.Watts
}

// misallocation compares draws with what a controller that knew all demand would
// allow. A faulty node counts as wanting all it could, and excuses only itself
// and the shortfall.
func (c *checker) misallocation(faulty *node) string {
	shares := c.shares(faulty)
	c.fillIdeals(shares)
	var short power.Watts
	for _, n := range shares {
		missing := power.Watts(n.Ideal) - n.has
		short += missing
		if n.node != faulty && float64(missing) > n.allowedLack() {
			return fmt.Sprintf("%s has %d W above its floor, not %d W", n, n.has, n.has+missing)
		}
	}
	if faulty == nil && float64(short) > audit.AllowedOwed(c.settle)*float64(c.log.state.Cap) {
		return fmt.Sprintf("%d W is unused", short)
	}
	return ""
}

// allowedLack is how far the node may be under its ideal. The promise judges only jobs, and those on slow devices
// only by its second rule, but no node may be left behind for good.
func (n share) allowedLack() float64 {
	const slowOwedShare = 0.25
	if n.sheet.Settle >= audit.SlowSettle {
		return slowOwedShare * float64(n.Span)
	}
	return audit.JobOwedShare * float64(n.Span)
}

// shares lists the machines that have leases, with what each has and wants.
func (c *checker) shares(faulty *node) (shares []share) {
	s := c.log.state
	for _, n := range c.world.nodes {
		_, saved := n.reserve(s)
		if n == faulty {
			saved = s.Node(n.name)
		} else if faulty != nil && n.name == faulty.name {
			continue // the faulty machine stands for every one of its name
		}
		if saved == nil {
			continue
		}
		floor, limits := saved.TargetFloor(), saved.Range()
		has, wanted := max(n.draw()-floor, 0), max(min(n.demand(), limits.Max)-floor, 0)
		if n == faulty {
			has, wanted = 0, limits.Max-floor
		}
		least, most := askedOf(saved).Above(floor, max(limits.Max-floor, 0))
		shares = append(shares, share{n, ideal.Node{Demand: int32(min(wanted, most)), Min: int32(least), Span: int32(max(limits.Span(), 1)), Class: classOf(saved)}, has})
	}
	return shares
}

// askedOf returns the range that the manual promises a node: its jobs' lowest maximum, and within that their highest minimum.
func askedOf(n *state.Node) power.JobRange {
	asked := cmp.Or(n.Job(), &state.Job{}).Range
	for _, j := range n.Sharing() {
		asked.Min = max(asked.Min, j.Range.Min)
		if j.Range.Max != 0 && (asked.Max == 0 || j.Range.Max < asked.Max) {
			asked.Max = j.Range.Max
		}
	}
	if asked.Max != 0 {
		asked.Min = min(asked.Min, asked.Max)
	}
	return asked
}

// fillIdeals works out the shares' ideals under the headroom of the cap and of each circuit.
func (c *checker) fillIdeals(shares []share) {
	nodes := make([]*ideal.Node, len(shares))
	for i := range shares {
		nodes[i] = &shares[i].Node
	}
	var circuits []scenario.Circuit
	var headrooms []power.Watts
	for _, l := range c.limits {
		var inside []int
		for i, n := range shares {
			if l.has(n.name) {
				inside = append(inside, i+1)
			}
		}
		if b := l.ledger(c.log.state); len(inside) > 0 {
			circuits, headrooms = append(circuits, scenario.Circuit{Nodes: inside}), append(headrooms, b.limit-b.lowest)
		}
	}
	if len(circuits) == 0 {
		return
	}
	wiring, err := scenario.Nest(len(shares), circuits[1:])
	if err != nil {
		c.fail("cap_change", "the circuits that were saved do not nest: %v", c.circuits())
		return
	}
	ideal.New(wiring, nodes).Solve(headrooms)
}

func classOf(n *state.Node) power.Priority {
	if n.Job() != nil {
		return n.Job().Priority
	}
	return power.Normal
}
