package sim

import (
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The promises' own figures. They are not taken from the protocol's packages.
const (
	cutoffLimit   = 3 * time.Second
	loweringLimit = 5 * time.Second
	reuseLimit    = 10 * time.Second
	maxDrift      = 0.05
)

// checker holds a world to the promises after every step.
//
// It judges what each node may come to have, not only what it has: a grant that
// is still on its way and a write that has yet to land both count. A run thus
// fails as soon as some order of deliveries would break a promise. A setting that
// has fallen counts too, until it has settled.
type checker struct {
	*world
	state   *state.State // the last that was created; a restore leaves a gap
	caps    []savedCap   // that no later cap has replaced, oldest first
	nodes   []watchedNode
	above   map[string]power.Watts // by enclave; scratch space
	changed bool
	settle  time.Duration // the longest of any device

	absentee func(faulty *node) string // names a machine that the roots must yet find; nil if none was changed

	cap, feed      power.Watts // as last saved
	floors, needed power.Watts // after the last entry
	lost           []uint64    // revisions of changes that restores have lost

	reserved map[string]power.Watts // floors, by name
}

func newChecker(w *world) *checker {
	c := &checker{world: w, nodes: make([]watchedNode, len(w.nodes)), above: map[string]power.Watts{}, settle: w.slowest().Settle}
	c.reserved = map[string]power.Watts{}
	for i, n := range w.nodes {
		c.nodes[i] = watchedNode{node: n, heard: make([]clock.Time, len(w.processes))}
	}
	w.observers, w.afterStep = append(w.observers, c), c.check
	return c
}

func (c *checker) committed(command state.Command, result state.Result) {
	before, s := c.state, c.log.state
	if !s.Created() {
		return
	}
	c.state, c.changed = s, true
	var request *state.Request // if it took effect
	switch {
	case before == nil:
		c.cap, c.feed = s.Cap, s.Feed
		c.saveCap(0)
	case before != s:
		c.restored(command.Genesis, before)
	case command.Request != nil && result == (state.Result{Revision: s.Revision}):
		request = command.Request
		c.saved(request)
	case command.Update != nil && len(command.Update.Heard) > 0:
		c.checkBelieved(command.Update)
		c.excuseFound(command.Update)
	}
	c.checkFloorsFit(request)
	c.followCaps(request)
	c.noteFloors()
}

func (c *checker) check() {
	if !c.changed || c.state == nil {
		return
	}
	c.changed = false
	clear(c.above)
	s := c.state
	var settings, bounds power.Watts
	for i := range c.nodes {
		n := &c.nodes[i]
		if n.unpowered {
			continue
		}
		set := n.potential()
		most := n.withSettling(set)
		reserved, own := n.reserve(s)
		c.checkEnclave(n, most, own)
		c.checkReserve(n, most, reserved, own)
		c.checkEnforced(n, most, own)
		current := own != nil && c.now >= n.outdated
		if current {
			c.above[own.Enclave] += most.headroom
		}
		if n.counted {
			settings, bounds = settings+set.setting, bounds+most.setting
		} else if current {
			settings, bounds = settings+set.headroom, bounds+most.headroom
		}
	}
	for _, e := range s.Enclaves {
		if c.above[e.Name] > e.Held {
			c.fail("cap", "the nodes of %s may have %d W above their floors, but the ledger holds %d W: %s", e.Name, c.above[e.Name], e.Held, c.potentials())
		}
	}
	switch settingsCap, boundsCap := c.capAfter(loweringLimit), c.capAfter(loweringLimit+c.settle); {
	case settings > settingsCap:
		c.fail("cap", "the settings may sum to %d W under a cap of %d W: %s", settings, settingsCap, c.potentials())
	case bounds > boundsCap:
		c.fail("cap", "the bounds may sum to %d W under a cap of %d W: %s", bounds, boundsCap, c.potentials())
	case s.Floors()+s.Held() > c.ledgerCap():
		c.fail("cap", "the ledger holds %d W of floors and %d W above them under a cap of %d W", s.Floors(), s.Held(), c.ledgerCap())
	}
}

// checkEnclave takes the machine's node if that node's lease is for this machine.
func (c *checker) checkEnclave(n *watchedNode, most potential, own *state.Node) {
	if most.rival != "" {
		c.fail("one_enclave", "%s has live grants from both %s and %s", n, most.enclave, most.rival)
	}
	if most.headroom > 0 && c.now >= n.outdated && (own == nil || own.Enclave != most.enclave) {
		c.fail("one_enclave", "%s has a live grant from %s, which it has left", n, most.enclave)
	}
}
