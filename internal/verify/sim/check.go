package sim

import (
	"bytes"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/node/hardware/model"
	"wattlease/internal/root/state"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/scenario"
)

// The promises' own figures, which are the auditor's. None is taken from the protocol's packages.
const (
	cutoffLimit   = audit.FloorWithin
	loweringLimit = audit.LowerWithin
	reuseLimit    = audit.ReuseWithin
	maxDrift      = scenario.MaxDrift
)

// checker holds a world to the promises after every step.
//
// It judges what each node may come to have, not only what it has: a grant that
// is still on its way and a write that has yet to land both count. A run thus
// fails as soon as some order of deliveries would break a promise. A setting that
// has fallen counts too, until it has settled.
type checker struct {
	*world
	tie     *state.Tie                 // as after the last entry
	state   *state.State               // the last that was created; a restore leaves a gap
	limits  []*watchedLimit            // the cap, then the circuits
	around  map[string][]*watchedLimit // the circuits of each node's name
	nodes   []watchedNode
	changed bool          // since the last check
	settle  time.Duration // the longest of any device

	holding bool // some nodes may have holds

	missingMachine func(faulty *node) string // names a machine that the roots must yet find; nil if none was changed

	feed            power.Watts // as last saved
	circuitsInDoubt bool        // no operator has confirmed them since a recovery
	keysInDoubt     bool        // no admin has confirmed them since a recovery
	lost            []uint64    // revisions of changes that restores have lost

	regroupings map[uint64]clock.Time // when each was saved, by its revision

	schedule watchedSchedule
	promises watchedPromises
	met      metCeiling
	changes  []*watchedChange // of nodes, since the last recovery
	members  []string         // after the last entry

	reserved map[string]power.Watts // floors, by name, after the last entry
}

func newChecker(w *world) *checker {
	c := &checker{world: w, nodes: make([]watchedNode, len(w.nodes)), settle: w.slowest().Settle}
	c.holding = w.genesis.HasHolds()
	c.around, c.schedule.loads = map[string][]*watchedLimit{}, map[string][]reading{}
	c.limits, c.reserved = []*watchedLimit{{above: map[string]power.Watts{}}}, map[string]power.Watts{}
	c.regroupings = map[uint64]clock.Time{}
	for i, n := range w.nodes {
		c.nodes[i] = watchedNode{node: n, heard: make([]clock.Time, len(w.everyone))}
	}
	w.observers, w.afterStep = append(w.observers, c), c.check
	return c
}

// committed follows each entry of the log, and checks the state after it.
func (c *checker) committed(command state.Command, result state.Result) {
	before, s := c.state, c.log.state
	if !s.Created() {
		return
	}
	c.state, c.changed = s, true
	var request *state.Request // if it took effect
	switch {
	case before == nil:
		c.created(command.Genesis)
	case before != s:
		c.restored(command.Genesis, before)
	case command.Request != nil && result == (state.Result{Revision: s.Revision}):
		request = command.Request
		c.saved(request)
		c.followRequest(request)
		c.followSchedule(request)
	case command.Update != nil && len(command.Update.Heard) > 0:
		c.checkAnnounced(command.Update)
		for _, l := range c.limits {
			c.excuseFound(l, command.Update)
		}
	}
	if u := command.Update; u != nil && len(u.Moves) > 0 {
		c.regroupings[s.Revision] = c.now
	}
	c.followLeaving(command.Update)
	c.checkCircuitsKept()
	c.checkLost()
	c.checkWatched()
	c.followDevices(command.Update, before != s)
	c.checkUncapped(command)
	if s.Cap > c.feed {
		c.fail("cap_change", "the cap is %d W under a feed of %d W", s.Cap, c.feed)
	}
	for _, l := range c.limits {
		c.checkFloorsFit(l, request)
		c.checkLastingFloorsFit(l, request != nil)
		c.follow(l)
	}
	c.checkOutcomes(request)
	c.promises.follow(c.world, command, result)
	c.checkMetCeilings(request)
	for i, n := range c.world.nodes {
		c.nodes[i].followAbsence(s, command.Update)
		c.reserved[n.name] = reservedUnder(s, n.name)
	}
}

// check adds up what every node may have, and compares that with every limit.
func (c *checker) check() {
	if !c.changed || c.state == nil {
		return
	}
	c.changed = false
	for _, l := range c.limits {
		l.settings, l.bounds, l.stuck = 0, 0, 0
		l.reserve, l.ranges, l.kept = 0, 0, 0
		clear(l.above)
	}
	for i := range c.nodes {
		n := &c.nodes[i]
		if n.unpowered {
			continue
		}
		set := n.potential()
		most := n.withSettling(set)
		reserved, own := n.reserve(c.state)
		if n.guard != nil {
			set.addParts(n, n.guard.most((*model.Device).Setting), reserved)
			most.addParts(n, n.guard.most((*model.Device).Bound), reserved)
		}
		c.endExcuse(n, most)
		c.checkReserve(n, most, reserved, own)
		c.checkEnforced(n, most, own)
		c.checkEnclave(n, most, reserved, own)
		c.countReserve(n, most, reserved)
		if c.now < n.outdated {
			own = nil // its grants may be in no ledger
		}
		var stuck power.Watts
		if c.holding && n.silent(set.setting) {
			stuck = max(set.setting-reserved, 0)
		}
		c.theCap().count(n, stuck, set, most, own)
		for _, l := range c.around[n.name] {
			l.count(n, stuck, set, most, own)
		}
	}
	for _, l := range c.limits {
		if c.holding {
			l.followCrowding(c.now, loweringLimit+c.settle)
			l.waitForRoom(c.world, c.settle, func() { c.changed = true })
			c.checkPromises(l)
		}
		if excess := c.excess(l); excess != "" {
			c.fail("cap", "under %s, %s: %s", l, excess, c.potentials())
		}
		c.checkReserves(l)
	}
	c.checkCeiling()
}

// count adds what a silent machine holds, what it may be set to, and the most that it may draw. own is the node whose
// lease it has, or nil. Its floor counts only once the roots have reserved that.
func (l *watchedLimit) count(n *watchedNode, stuck power.Watts, set, most potential, own *state.Node) {
	l.stuck += stuck
	if own != nil {
		l.above[own.Enclave] += n.leased(most, own.Reserved)
	}
	if own != nil && own.Hold() != 0 && !own.Unconfirmed {
		l.kept += max(set.setting-own.Reserved, 0)
	}
	if n.counted {
		l.settings, l.bounds = l.settings+set.setting, l.bounds+most.setting
	} else if own != nil {
		l.settings, l.bounds = l.settings+set.headroom, l.bounds+most.headroom
	}
}

// checkEnclave takes the machine's node if that node's lease is for this machine.
func (c *checker) checkEnclave(n *watchedNode, most potential, reserved power.Watts, own *state.Node) {
	if most.rival != "" {
		c.fail("one_enclave", "%s has live grants from both %s and %s", n, most.enclave, most.rival)
	}
	isMember := own != nil && own.Enclave == most.enclave
	if n.leased(most, reserved) > 0 && c.now >= n.outdated && !isMember {
		c.fail("one_enclave", "%s has a live grant from %s, which it has left", n, most.enclave)
	}
}

// checkHistory demands that replicas at one revision have one state, and that it
// holds every answered change once, with the outcome that its client was given.
func (c *checker) checkHistory() {
	if c.failure != nil {
		return
	}
	s := c.log.state
	whole := s.Snapshot()
	for _, r := range c.roots {
		if own := r.root.State(); own.Revision == s.Revision && !bytes.Equal(own.Snapshot(), whole) {
			c.fail("cap_change", "%s has another state at revision %d than the log gives", r, s.Revision)
		}
	}
	for _, q := range c.requests {
		if q.dropped || q.Kind.IsNotice() || q.Kind == state.SetLoad {
			continue
		}
		var found []state.Result
		for _, change := range s.History {
			if change.Request.ID == q.ID {
				found = append(found, change.Result)
			}
		}
		unsaved := len(found) == 0 && q.result.Refusal != nil && q.result.Refusal.Code == state.UpgradeUnfinished
		if !unsaved && (len(found) != 1 || !sameOutcome(found[0], q.result)) {
			c.fail("cap_change", "%s was answered with revision %d, but the history has %v", q.ID, q.result.Revision, found)
		}
	}
}
