package sim

import (
	"cmp"
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// The checker's rule for changes of nodes: one is called enforced only at a moment when all that it asked
// for stands on every node that it named, and its outcome never changes afterwards.

// watchedChange is a saved change of nodes.
type watchedChange struct {
	*state.Request
	revision uint64
	names    []string
	outcome  state.Outcome
	cap      power.Watts // the highest since it was saved that no enforced one has replaced

	// roomless has the names that had no floor of their own, until the ledger has fitted their limits with them.
	roomless []string
}

var changesOfNodes = []state.Kind{
	state.SetFloor, state.SetHardware, state.MoveNodes, state.AddNodes, state.RemoveNodes, state.NodesOff, state.NodesOn,
}

// checkOutcomes is called after each entry, with its request if that took effect.
func (c *checker) checkOutcomes(r *state.Request) {
	if r != nil && slices.Contains(changesOfNodes, r.Kind) && !r.Spare {
		names, _ := hostlist.Expand(r.Nodes) // the state has accepted it
		change := &watchedChange{Request: r, revision: c.state.Revision, names: names}
		if r.Kind == state.AddNodes || r.Kind == state.NodesOn {
			change.roomless = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(c.members, name) })
		}
		c.changes = append(c.changes, change)
	}
	c.members = c.state.NodeNames()
	for _, change := range c.changes {
		change.cap = max(min(change.cap, c.theCap().forLedger()), c.state.Cap)
		change.roomless = slices.DeleteFunc(change.roomless, func(name string) bool { return c.fitsLimitsOf(name, change) })
		before := change.outcome
		change.outcome = c.state.Outcome(change.revision)
		switch {
		case before != state.Outcome{} && before != change.outcome:
			c.fail("cap_change", "the outcome of %s was %+v, and is now %+v", change.ID, before, change.outcome)
		case change.outcome.Enforced && !before.Enforced:
			c.checkStands(change)
		}
	}
}

func (c *checker) checkStands(change *watchedChange) {
	for _, name := range change.names {
		if !c.stands(change, name) {
			c.fail("cap_change", "%s is called enforced, but does not hold for %s", describeRequest(change.Request), name)
		}
	}
}

func (c *checker) stands(change *watchedChange, name string) bool {
	member := c.state.Node(name)
	n := cmp.Or(member, c.state.OffNode(name))
	switch change.Kind {
	case state.NodesOff, state.RemoveNodes:
		return member == nil
	case state.AddNodes, state.NodesOn:
		reserved := member != nil && member.Target != "" && c.coversFloor(member)
		return reserved && c.fitsLimitsOf(name, nil) && !slices.Contains(change.roomless, name)
	case state.MoveNodes:
		return member != nil && member.Enclave == change.To && member.Target == change.To
	case state.SetFloor:
		return n != nil && n.Floor == change.Watts
	default:
		return n != nil && n.Sheet.Min == cmp.Or(change.Min, n.Sheet.Min) && n.Sheet.Max == cmp.Or(change.Max, n.Sheet.Max)
	}
}

// coversFloor reports whether the books keep a node's new floor. For one that hangs
// under an endless hold, that includes the part of its enclave's lease that no other node can have.
func (c *checker) coversFloor(member *state.Node) bool {
	lacking := member.TargetFloor() - member.Reserved
	if lacking <= 0 {
		return true
	}
	spare := c.state.Enclave(member.Enclave).Held
	for i := range c.nodes {
		if other := c.nodes[i].potential(); c.nodes[i].name != member.Name && other.enclave == member.Enclave {
			spare -= other.headroom
		}
	}
	return member.Hung && member.Hold() >= datasheet.NeverReclaim && member.HungAt >= member.TargetFloor() && spare >= lacking
}

// fitsLimitsOf reports whether the reserved floors fit every limit above a node, by themselves, or
// with what is leased if that is for the room of a change.
func (c *checker) fitsLimitsOf(name string, roomOf *watchedChange) bool {
	for _, l := range slices.Concat(c.limits[:1], c.around[name]) {
		b := l.ledger(c.state)
		if roomOf != nil {
			b.floors += b.held
		}
		if roomOf != nil && l == c.theCap() {
			b.limit = roomOf.cap
		}
		if b.floors > b.limit {
			return false
		}
	}
	return !c.state.Recovering
}

// lasting returns the floors that will stay under a limit: those that are asked for, and those that strays are known to have.
func (l *watchedLimit) lasting(s *state.State) (asked, found power.Watts) {
	for _, name := range s.NodeNames() {
		if l.has(name) {
			asked += s.Node(name).TargetFloor()
		}
	}
	for _, stray := range s.Strays() {
		if l.has(stray.Node) && !stray.Assumed {
			found += stray.Floor
		}
	}
	return asked, found
}

// checkLastingFloorsFit holds in a recovery too, and whatever was reserved before. byRequest says that the entry was a request that took effect.
func (c *checker) checkLastingFloorsFit(l *watchedLimit, byRequest bool) {
	asked, found := l.lasting(c.state)
	tightened := byRequest && (l.setAnew(c.state.Revision) || asked > l.asked)
	if tightened && l.limit != 0 && asked+found > l.limit {
		c.fail("cap_change", "a change was saved after which floors of %d W will stay above %s, %d W", asked+found, l, l.limit)
	}
	if byRequest && asked > l.asked {
		c.checkRoomAtWorst(l, asked)
	}
	l.asked = asked
}
