package sim

import (
	"bytes"
	"fmt"
	"slices"

	"wattlease/internal/power"
	"wattlease/internal/state"
)

const (
	// allowedShortfall is the share of the cap that may go unused.
	allowedShortfall = 0.005
	// shareStep is allowed besides, for each enclave. Shares move in steps of about
	// this size, which matter only in an enclave as tiny as a seed's.
	shareStep = 25
	// allowedUnfairness is how far a node may be under its fair share.
	allowedUnfairness = 150
)

// demandRecovery fails a healed world unless it is wholly in order within reuseLimit.
func (c *checker) demandRecovery() {
	var trouble string
	if !c.await(reuseLimit, func() bool { trouble = c.trouble(); return trouble == "" }) {
		c.fail("reuse", "%v after the last fault, %s: %s", reuseLimit, trouble, c.potentials())
	}
	c.checkHistory()
}

// trouble names something that is not yet in order, if anything is.
func (c *checker) trouble() string {
	s := c.log.state
	if !s.Created() {
		return "there is no cluster"
	}
	if slices.ContainsFunc(c.requests, func(q *request) bool { return !q.answered && !q.dropped }) {
		return "a request has no answer"
	}
	if len(s.Pending) > 0 {
		return fmt.Sprintf("revision %d is not enforced", s.Pending[0].Revision)
	}
	if slices.ContainsFunc(c.roots, func(r *rootProcess) bool { return !r.caughtUp() }) {
		return "a root has not caught up"
	}
	return c.misallocation()
}

// share is a registered node's watts above its floor.
type share struct {
	*node
	rank        int // 0 is served first
	has, wanted power.Watts
}

func (c *checker) misallocation() string {
	s := c.log.state
	var shares []share
	var has, wanted, floors power.Watts
	for _, n := range c.world.nodes {
		saved := s.Node(n.name)
		if saved == nil || n.flaws.absurd != nil {
			continue
		}
		if saved.Leaving != 0 || n.setting.Floor != saved.Floor {
			return n.name + " has not finished a move or a change of floor"
		}
		next := share{n, rank(saved), max(n.draw()-saved.Floor, 0), max(n.demand()-saved.Floor, 0)}
		shares, has, wanted, floors = append(shares, next), has+next.has, wanted+next.wanted, floors+saved.Floor
	}
	if short := min(wanted, s.Cap-floors) - has; float64(short) > allowedShortfall*float64(s.Cap)+shareStep*float64(len(s.Enclaves)) {
		return fmt.Sprintf("%d W is unused", short)
	}
	for _, poor := range shares {
		for _, rich := range shares {
			excess := rich.has
			if rich.rank == poor.rank {
				excess = (rich.has - poor.has) / 2
			}
			if rich.rank >= poor.rank && min(excess, poor.wanted-poor.has) > allowedUnfairness {
				return fmt.Sprintf("%s has watts that are due to %s", rich, poor)
			}
		}
	}
	return ""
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
