package sim

import (
	"fmt"
	"slices"
)

// demandOrder waits until a healed world is wholly in order and every node has its share, as the start of a story needs.
func (c *checker) demandOrder() {
	c.demandEndOf(c.trouble)
	c.demandReuse(nil, untilServed)
	c.demandEndOf(c.trouble) // the root may have begun to regroup enclaves meanwhile
	c.checkHistory()
}

// demandRecovery fails a healed world unless it is soon wholly in order, and uses its watts from when it serves its clients.
func (c *checker) demandRecovery() {
	inOrder := c.watchEndOf(c.trouble)
	c.demandService(nil)
	c.await(forGood, inOrder)
	c.demandOrder()
}

// demandService fails a world unless it serves its clients and its sound nodes, though a fault may last.
func (c *checker) demandService(faulty *node) {
	c.demandEndOf(func() string { return c.service(faulty) })
	c.demandReuse(faulty, wholeWindow)
}

func (c *checker) demandEndOf(trouble func() string) { c.await(forGood, c.watchEndOf(trouble)) }

// watchEndOf fails the run unless trouble, which names what is amiss, comes to name nothing in time.
// It looks on while other checks let time pass.
func (c *checker) watchEndOf(trouble func() string) (ended func() bool) {
	// Time is not healthy while watts are set aside, for as long as a device that obeys again may have to prove that.
	limit, healthy, excusedUntil := reuseLimit+c.delays(), c.now, c.now.Add(c.longestProbation())
	over := false
	var look func()
	look = func() {
		if c.log.state.SetAside() > 0 && c.now < excusedUntil {
			healthy = c.now
		}
		switch amiss := trouble(); {
		case amiss == "":
			over = true
		case c.now.Sub(healthy) >= limit:
			c.fail("reuse", "after a healthy %v, %s: %s", limit, amiss, c.potentials())
		default:
			c.after(poll, look)
		}
	}
	look()
	return func() bool { return over }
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
	return ""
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
