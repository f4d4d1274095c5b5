package sim

import (
	"math"
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The promises' own figures. They are not taken from the protocol's packages.
const (
	cutoffLimit   = 3 * time.Second
	loweringLimit = 5 * time.Second
	reuseLimit    = 10 * time.Second
	removalLimit  = 15 * time.Second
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
}

type savedCap struct {
	cap      power.Watts
	revision uint64
	at       clock.Time
	// A restore counts every node at its highest setting until it has heard from it.
	// Its cap replaces the earlier ones once the ledger fits.
	restored bool
}

func newChecker(w *world) *checker {
	c := &checker{world: w, nodes: make([]watchedNode, len(w.nodes)), above: map[string]power.Watts{}, settle: w.slowest().Settle}
	for i, n := range w.nodes {
		c.nodes[i] = watchedNode{node: n, heard: make([]clock.Time, len(w.processes))}
	}
	w.observers, w.afterStep = append(w.observers, c), c.check
	return c
}

func (c *checker) committed(command state.Command, result state.Result) {
	s := c.log.state
	if !s.Created() {
		return
	}
	restored, r := c.state != nil && c.state != s, command.Request
	if c.state != s || r != nil && r.Kind == state.SetCap && result == (state.Result{Revision: s.Revision}) {
		c.caps = append(c.caps, savedCap{s.Cap, s.Revision, c.now, restored})
		c.after(loweringLimit, func() { c.changed = true })
		c.after(loweringLimit+c.settle, func() { c.changed = true })
	}
	if restored {
		c.forget()
	}
	c.state, c.changed = s, true
	if r != nil && result == (state.Result{Revision: s.Revision}) {
		c.saved(r)
	}
	if newest := c.caps[len(c.caps)-1].cap; s.Cap != newest {
		c.fail("cap_change", "the cap is %d W, but the last one saved was %d W", s.Cap, newest)
	}
}

// forget drops what a restore has undone.
func (c *checker) forget() {
	for i := range c.caps {
		c.caps[i].revision = math.MaxUint64 // never enforced: the number now means another entry
	}
	for i := range c.nodes {
		n := &c.nodes[i]
		before := c.state.Node(n.name)
		n.floorRevision, n.outdated, n.stray = 0, c.now.Add(loweringLimit+c.settle), n.stray || before == nil || before.Reserved == 0
		n.counted, n.unforeseen = false, n.unforeseen || n.stray && c.state.DepartedFloor(n.name) == 0
	}
}

func (c *checker) restoring() bool {
	return slices.ContainsFunc(c.caps, func(saved savedCap) bool { return saved.restored })
}

// saved notes a request that took effect at this revision.
func (c *checker) saved(r *state.Request) {
	names, _ := hostlist.Expand(r.Nodes) // the state has accepted it
	for i := range c.nodes {
		switch n := &c.nodes[i]; {
		case !slices.Contains(names, n.name):
		case r.Kind == state.SetFloor:
			n.floor, n.floorRevision = r.Watts, c.state.Revision
		case r.Kind == state.AddNodes:
			n.floorRevision = 0
		}
	}
}

// capsInForce returns the caps that the settings, the bounds and the ledger must fit.
func (c *checker) capsInForce() (settings, bounds, ledger power.Watts) {
	for i, saved := range slices.Backward(c.caps) {
		if saved.restored && c.state.LowestCap()+c.state.Held() <= c.state.Cap || !saved.restored && c.state.Enforced(saved.revision) {
			c.caps = c.caps[i:]
			c.caps[0] = savedCap{cap: saved.cap}
			break
		}
	}
	for _, saved := range c.caps {
		if ledger = max(ledger, saved.cap); saved.restored {
			ledger = power.Max
		}
	}
	return c.capAfter(loweringLimit), c.capAfter(loweringLimit + c.settle), ledger
}

// capAfter returns the cap in force if each replaces those before it after a while.
func (c *checker) capAfter(limit time.Duration) (inForce power.Watts) {
	for _, saved := range c.caps {
		if inForce = max(inForce, saved.cap); !saved.restored && c.now >= saved.at.Add(limit) {
			inForce = saved.cap
		}
	}
	return inForce
}

func (c *checker) check() {
	if !c.changed || c.state == nil {
		return
	}
	c.changed = false
	clear(c.above)
	var settings, bounds, reserved, needed power.Watts
	for i := range c.nodes {
		n := &c.nodes[i]
		set, saved := n.potential(), c.state.Node(n.name)
		most := n.withSettling(set)
		if saved != nil {
			reserved, needed = reserved+saved.Reserved, needed+max(saved.Reserved, saved.Floor)
		}
		kept := c.state.DepartedFloor(n.name)
		reserved, needed = reserved+kept, needed+kept
		if n.unforeseen = n.unforeseen && c.restoring(); !n.unforeseen {
			settings, bounds = settings+min(set.setting, kept), bounds+min(most.setting, kept) // checkRemoved says when it may have more
		}
		c.checkRemoved(n, most, saved)
		if c.checkEnclave(n, most, saved); c.outside(n, most, saved) {
			continue
		}
		c.above[saved.Enclave] += most.headroom
		if saved.Reserved == 0 { // it is new, and its floor waits for room
			settings, bounds = settings+set.headroom, bounds+most.headroom
			continue
		}
		settings, bounds = settings+set.setting, bounds+most.setting
		n.counted = !c.restoring()
		c.checkFloor(n, most, saved)
	}
	s := c.state
	for _, e := range s.Enclaves {
		if c.above[e.Name] > e.Held {
			c.fail("cap", "the nodes of %s may have %d W above their floors, but the ledger holds %d W: %s", e.Name, c.above[e.Name], e.Held, c.potentials())
		}
	}
	switch settingsCap, boundsCap, ledger := c.capsInForce(); {
	case settings > settingsCap:
		c.fail("cap", "the settings may sum to %d W under a cap of %d W: %s", settings, settingsCap, c.potentials())
	case bounds > boundsCap:
		c.fail("cap", "the bounds may sum to %d W under a cap of %d W: %s", bounds, boundsCap, c.potentials())
	case reserved+s.Held() > ledger:
		c.fail("cap", "the ledger holds %d W of floors and %d W above them under a cap of %d W", reserved, s.Held(), ledger)
	case reserved != s.Floors():
		c.fail("cap", "the ledger shows floors of %d W, but they sum to %d W", s.Floors(), reserved)
	case needed > s.Cap && !c.restoring():
		c.fail("cap_change", "a change was saved after which floors of %d W do not fit the cap of %d W", needed, s.Cap)
	}
}

// outside reports whether a node is not under this cap. One that is added with a
// floor or a lease from an earlier time comes under it by taking a grant.
func (c *checker) outside(n *watchedNode, most potential, saved *state.Node) bool {
	if saved == nil {
		n.stray = most.setting > n.sheet.Min
		return true
	}
	n.stray = n.stray && (c.restoring() || n.reportedSeq == 0 || n.reportedFence.Less(c.state.FenceAt(saved.Joined)))
	return n.stray
}

// checkRemoved demands that a node that was under the cap when it was removed keeps
// all that it may draw reserved, for at least the silence that shows it to be off.
func (c *checker) checkRemoved(n *watchedNode, most potential, saved *state.Node) {
	if saved != nil {
		n.counted, n.removed = false, clock.Never // until check counts it again
		return
	}
	n.removed = min(n.removed, c.now)
	kept := c.state.DepartedFloor(n.name)
	due := kept > 0 || c.now.Sub(n.removed).Seconds()*(1+maxDrift) < removalLimit.Seconds()
	if n.counted && due && most.setting > kept {
		c.fail("cap", "%s was removed and may have %d W, but only %d W is reserved", n, most.setting, kept)
	}
}

func (c *checker) checkEnclave(n *watchedNode, most potential, saved *state.Node) {
	if most.rival != "" {
		c.fail("one_enclave", "%s has live grants from both %s and %s", n, most.enclave, most.rival)
	}
	if most.headroom > 0 && c.now >= n.outdated && (saved == nil || saved.Enclave != most.enclave) {
		c.fail("one_enclave", "%s has a live grant from %s, which it has left", n, most.enclave)
	}
}

func (c *checker) checkFloor(n *watchedNode, most potential, saved *state.Node) {
	if most.floor > saved.Reserved {
		c.fail("cap", "%s may fall to a floor of %d W, but only %d W is reserved", n, most.floor, saved.Reserved)
	}
	if n.floorRevision != 0 && c.state.Enforced(n.floorRevision) && (most.floor != n.floor || most.lowestFloor != n.floor) {
		c.fail("cap_change", "the floor of %d W on %s is done, but the node may have %d to %d W", n.floor, n, most.lowestFloor, most.floor)
	}
}
