package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const (
	// allowedShortfall is the share of the cap that may go unused.
	allowedShortfall = 0.005
	// In a machine as tiny as a seed's, that is less than the policy leaves by design:
	// one step of a share in each enclave, and some slack for each node.
	shareStep, nodeSlack = 24, 2
	// allowedUnfairness is how far a node may be under its fair share.
	allowedUnfairness = 150
)

// demandRecovery fails a healed world unless it is wholly in order within reuseLimit.
func (c *checker) demandRecovery() {
	c.demandEndOf(c.trouble)
	c.checkHistory()
}

func (c *checker) demandEndOf(trouble func() string) {
	if !c.await(reuseLimit, func() bool { return trouble() == "" }) {
		c.fail("reuse", "after a healthy %v, %s: %s", reuseLimit, trouble(), c.potentials())
	}
}

// service names what is amiss for clients or sound nodes, if anything is.
func (c *checker) service(faulty *node) string {
	switch {
	case !c.log.state.Created():
		return "there is no cluster"
	case slices.ContainsFunc(c.requests, func(q *request) bool { return !q.answered && !q.dropped }):
		return "a request has no answer"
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
		if saved := s.Node(n.name); saved != nil && (saved.Leaving != 0 || n.setting.Floor != saved.Floor) {
			return n.name + " has not finished a move or a change of floor"
		}
	}
	return ""
}

// share is a registered node's watts above its floor.
type share struct {
	*node
	rank               int // 0 is served first
	has, wanted, ideal power.Watts
}

// misallocation compares draws with what a controller that knew all demand would
// allow. A faulty node counts as wanting all it could, and excuses only itself
// and the shortfall.
func (c *checker) misallocation(faulty *node) string {
	s := c.log.state
	var shares []share
	for _, n := range c.world.nodes {
		if saved := s.Node(n.name); saved != nil && n == faulty {
			shares = append(shares, share{node: n, rank: rank(saved), wanted: s.Max - saved.Floor})
		} else if saved != nil {
			shares = append(shares, share{node: n, rank: rank(saved), has: max(n.draw()-saved.Floor, 0), wanted: max(n.demand()-saved.Floor, 0)})
		}
	}
	fillIdeals(shares, max(s.Cap-s.LowestCap(), 0))
	var short power.Watts
	for _, n := range shares {
		if short += n.ideal - n.has; n.node != faulty && n.ideal-n.has > allowedUnfairness {
			return fmt.Sprintf("%s has %d W above its floor, not %d W", n, n.has, n.ideal)
		}
	}
	byDesign := shareStep*len(s.Enclaves) + nodeSlack*len(shares)
	if faulty == nil && float64(short) > max(allowedShortfall*float64(s.Cap), float64(byDesign)) {
		return fmt.Sprintf("%d W is unused", short)
	}
	return ""
}

// fillIdeals serves the ranks in turn, each to an equal level and none past its want.
func fillIdeals(shares []share, budget power.Watts) {
	slices.SortFunc(shares, func(a, b share) int { return cmp.Or(a.rank-b.rank, cmp.Compare(a.wanted, b.wanted)) })
	for i := range shares {
		peers := 1
		for i+peers < len(shares) && shares[i+peers].rank == shares[i].rank {
			peers++
		}
		shares[i].ideal = min(shares[i].wanted, budget/power.Watts(peers))
		budget -= shares[i].ideal
	}
}

func rank(n *state.Node) int {
	priority := power.Normal
	if n.Job != nil {
		priority = n.Job.Priority
	}
	return slices.Index([]power.Priority{power.High, power.Normal, power.Low}, priority)
}

// checkHistory demands that replicas at one revision have one state, and that it
// holds every answered change once, with the outcome that its client was given.
func (c *checker) checkHistory() {
	if c.failure != nil {
		return
	}
	s := c.log.state
	whole := s.Snapshot()()
	for _, r := range c.roots {
		if own := r.root.State(); own.Revision == s.Revision && !bytes.Equal(own.Snapshot()(), whole) {
			c.fail("cap_change", "%s has another state at revision %d than the log gives", r, s.Revision)
		}
	}
	for _, q := range c.requests {
		if q.dropped || q.Kind.IsNotice() {
			continue
		}
		var found []state.Result
		for _, change := range s.History {
			if change.Request.ID == q.ID {
				found = append(found, change.Result)
			}
		}
		if len(found) != 1 || !sameOutcome(found[0], q.result) {
			c.fail("cap_change", "%s was answered with revision %d, but the history has %v", q.ID, q.result.Revision, found)
		}
	}
}
