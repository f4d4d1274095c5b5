package sim

import (
	"fmt"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/ideal"
	"wattlease/internal/verify/scenario"
)

// The promise's limits on reuse are the auditor's. These adapt them to a machine of a few nodes.
const (
	// In a machine as tiny as a seed's, 0.5% of the cap is less than the policy leaves by design:
	// one step of a share in each enclave, and some slack for each node.
	shareStep, nodeSlack = 24, 2
	// allowedUnfairness is the part of its range by which a node may be under its fair share.
	// The promise does not judge a slow device, but none may be left behind for good.
	allowedUnfairness, slowUnfairness = 0.079, 0.25
)

// demandRecovery fails a healed world unless it is wholly in order within reuseLimit,
// once its devices have had time to show the last change of demand.
func (c *checker) demandRecovery() {
	c.demandEndOf(c.trouble)
	c.checkHistory()
}

// demandEndOf fails the run unless trouble, which names what is amiss, comes to name nothing in time.
func (c *checker) demandEndOf(trouble func() string) {
	limit := reuseLimit + audit.DeviceLag(c.slowest())
	if !c.await(limit, func() bool { return trouble() == "" }) {
		c.fail("reuse", "after a healthy %v, %s: %s", limit, trouble(), c.potentials())
	}
}

// service names what is amiss for clients or sound nodes, if anything is.
func (c *checker) service(faulty *node) string {
	switch {
	case !c.log.state.Created():
		return "there is no cluster"
	case c.unanswered():
		return "a request has no answer"
	case c.missingMachine != nil && c.missingMachine(faulty) != "":
		return c.missingMachine(faulty)
	}
	return c.misallocation(faulty)
}

// trouble names something that is not yet in order, if anything is.
func (c *checker) trouble() string {
	s := c.log.state
	if trouble := c.service(nil); trouble != "" {
		return trouble
	}
	if len(s.Pending) > 0 {
		return fmt.Sprintf("revision %d is not enforced", s.Pending[0].Revision)
	}
	if slices.ContainsFunc(c.roots, func(r *rootProcess) bool { return !r.caughtUp() }) {
		return "a root has not caught up"
	}
	for _, n := range c.world.nodes {
		if _, saved := n.reserve(s); saved != nil && (saved.Leaving != 0 || n.setting.Floor != saved.TargetFloor()) {
			return n.name + " has not finished a move or a change of floor"
		}
	}
	return ""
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
	var doubt, short power.Watts
	for _, n := range shares {
		doubt += n.doubt()
	}
	for _, n := range shares {
		missing := power.Watts(n.Ideal) - n.has
		short += missing
		if n.node != faulty && missing > n.unfairness()+doubt {
			return fmt.Sprintf("%s has %d W above its floor, not %d W", n, n.has, n.has+missing)
		}
	}
	promised := power.Watts(audit.AllowedOwed(c.settle) * float64(c.log.state.Cap))
	if faulty == nil && short > max(promised, c.rounding(shares)+doubt) {
		return fmt.Sprintf("%d W is unused", short)
	}
	return ""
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
		shares = append(shares, share{n, ideal.Node{Demand: int32(wanted), Span: int32(max(limits.Span(), 1)), Class: classOf(saved)}, has})
	}
	return shares
}

// rounding is what the policy leaves unused by design. Its steps grow with the widest range.
func (c *checker) rounding(shares []share) power.Watts {
	widest := usualRange.Span()
	for _, n := range shares {
		widest = max(widest, n.sheet.Span())
	}
	return power.Watts(shareStep*len(c.log.state.Enclaves)+nodeSlack*len(shares)) * widest / usualRange.Span()
}

// doubt is the margin that a controller needs above a node's demand, to tell from its sensor
// that it is not throttled. In a big machine, pooling shrinks it and many nodes share its cost.
// In a seed's, one node at the water level may pay for the margins of all the others.
func (n *node) doubt() power.Watts {
	return power.Watts(2 * (n.sheet.Error + n.sheet.Bias) * float64(n.draw()))
}

func (n *node) unfairness() power.Watts {
	if n.sheet.Settle >= audit.SlowSettle {
		return power.Watts(slowUnfairness * float64(n.sheet.Span()))
	}
	return power.Watts(allowedUnfairness * float64(n.sheet.Span()))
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
	if n.Job != nil {
		return n.Job.Priority
	}
	return power.Normal
}
