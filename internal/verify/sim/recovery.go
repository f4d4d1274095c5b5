package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

const (
	// allowedShortfall is the share of the cap that may go unused, and slowShortfall that
	// on a machine with a slow device.
	allowedShortfall, slowShortfall = 0.005, 0.04
	// slowSettle is the settle time from which a device is slow.
	slowSettle = 500 * time.Millisecond
	// In a machine as tiny as a seed's, that is less than the policy leaves by design:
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

// Lagged is the Check of a run that broke nothing, but whose estimates took longer than
// reuseLimit to come right.
const Lagged = "lagged"

// LaggedOdds says that at most one seed in so many may be Lagged.
const LaggedOdds = 1000

// A yardstick gives what a node has, and what it should have if there were room.
type yardstick func(*watchedNode) (has, wanted power.Watts)

func trueDemand(n *watchedNode) (has, wanted power.Watts) { return n.draw(), n.demand() }

func reportedWant(n *watchedNode) (has, wanted power.Watts) { return n.limit(), n.reportedWant }

// demandEndOf waits for an end to some trouble.
//
// Unless its device is ideal, an agent can only guess its node's demand, and now and then
// guesses wrong twice running. In a real machine that costs a few watts of many, but a
// seed's has so few nodes that it decides the verdict. So the protocol must always serve
// what agents ask for in time, while their guesses may lag, seldom and not for long.
func (c *checker) demandEndOf(trouble func(yardstick) string) {
	limit := reuseLimit + lag(c.slowest())
	guessing := slices.ContainsFunc(c.world.nodes, func(n *node) bool { return n.sheet.Device != datasheet.Ideal })
	served := false
	right := func() bool {
		served = served || guessing && trouble(reportedWant) == ""
		return trouble(trueDemand) == ""
	}
	if c.await(limit, right) {
		return
	}
	detail := fmt.Sprintf("after a healthy %v, %s: %s", limit, trouble(trueDemand), c.potentials())
	if at := c.now; served && c.await(limit, right) {
		c.lagged = &Failure{time.Duration(at), Lagged, detail}
		return
	}
	c.fail("reuse", "%s", detail)
}

// service names what is amiss for clients or sound nodes, if anything is.
func (c *checker) service(faulty *node, by yardstick) string {
	switch {
	case !c.log.state.Created():
		return "there is no cluster"
	case c.unanswered():
		return "a request has no answer"
	}
	return c.misallocation(faulty, by)
}

// trouble names something that is not yet in order, if anything is.
func (c *checker) trouble(by yardstick) string {
	s := c.log.state
	if trouble := c.service(nil, by); trouble != "" {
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
	rank               int // 0 is served first
	has, wanted, ideal power.Watts
	span               power.Watts // of the range that both its sheet and its device allow
}

// misallocation compares draws with what a controller that knew all demand would
// allow. A faulty node counts as wanting all it could, and excuses only itself
// and the shortfall.
func (c *checker) misallocation(faulty *node, by yardstick) string {
	s := c.log.state
	var shares []share
	var doubt, widest power.Watts
	for _, n := range c.world.nodes {
		_, saved := n.reserve(s)
		if n == faulty {
			saved = s.Node(n.name)
		}
		if saved == nil || n != faulty && faulty != nil && n.name == faulty.name {
			continue
		}
		floor, limits := saved.TargetFloor(), saved.Range()
		own := share{node: n, rank: rank(saved), span: max(limits.Span(), 1)}
		has, wanted := by(c.watched(n.self()))
		own.has, own.wanted = max(min(has, wanted)-floor, 0), max(min(wanted, limits.Max)-floor, 0)
		if n == faulty {
			own.has, own.wanted = 0, limits.Max-floor
		}
		shares, doubt, widest = append(shares, own), doubt+n.doubt(), max(widest, n.sheet.Span())
	}
	fillIdeals(shares, max(s.Cap-s.LowestCap(), 0))
	var short power.Watts
	for _, n := range shares {
		if short += n.ideal - n.has; n.node != faulty && n.ideal-n.has > n.unfairness()+doubt {
			return fmt.Sprintf("%s has %d W above its floor, not %d W", n, n.has, n.ideal)
		}
	}
	allowed := allowedShortfall
	if c.settle >= slowSettle {
		allowed = slowShortfall
	}
	byDesign := power.Watts(shareStep*len(s.Enclaves)+nodeSlack*len(shares)) * max(widest, usualRange.Span()) / usualRange.Span()
	margins := max(power.Watts(allowed*float64(s.Cap)), doubt)
	if !slices.ContainsFunc(shares, func(n share) bool { return n.sheet.Sensor != datasheet.Ideal.Sensor }) && c.settle < slowSettle {
		margins = max(margins-byDesign, 0) // exact sensors with a flag need none
	}
	if faulty == nil && short > byDesign+margins {
		return fmt.Sprintf("%d W is unused", short)
	}
	return ""
}

// doubt is the margin that a controller needs above a node's demand, to tell from its sensor
// that it is not throttled. In a big machine, pooling shrinks it and many nodes share its cost.
func (n *node) doubt() power.Watts {
	return power.Watts(2 * (n.sheet.Error + n.sheet.Bias) * float64(n.draw()))
}

func (n *node) unfairness() power.Watts {
	if n.sheet.Settle >= slowSettle {
		return power.Watts(slowUnfairness * float64(n.sheet.Span()))
	}
	return power.Watts(allowedUnfairness * float64(n.sheet.Span()))
}

// fillIdeals serves the ranks in turn, each to an equal fraction of its nodes' ranges and
// none past its want.
func fillIdeals(shares []share, budget power.Watts) {
	slices.SortFunc(shares, func(a, b share) int {
		return cmp.Or(a.rank-b.rank, cmp.Compare(a.wanted*b.span, b.wanted*a.span))
	})
	for i := range shares {
		var spans power.Watts // of the rank's nodes that have yet to be served
		for _, peer := range shares[i:] {
			if peer.rank == shares[i].rank {
				spans += peer.span
			}
		}
		shares[i].ideal = min(shares[i].wanted, budget*shares[i].span/spans)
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
