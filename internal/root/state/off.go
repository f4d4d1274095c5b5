package state

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/hostlist"
)

// OffNode returns the node with that name if it is off, and otherwise nil.
func (s *State) OffNode(name string) *Node { return s.off[name] }

// OffNodes yields the nodes that are off, in no fixed order.
func (s *State) OffNodes() iter.Seq[*Node] { return maps.Values(s.off) }

// OffCount returns the number of nodes that are off.
func (s *State) OffCount() int { return len(s.off) }

// HasFloor reports whether a floor is reserved for any machine under that name.
func (s *State) HasFloor(name string) bool { return s.nodes[name] != nil || len(s.strays[name]) > 0 }

// registered returns the node with that name, whether it is on or off, or nil.
func (s *State) registered(name string) *Node { return cmp.Or(s.nodes[name], s.off[name]) }

// planOff takes an operator's word that machines are powered down. The names may also
// be those of removed or unknown machines. A node's floor is freed only once it has
// left its enclave, since its last lease may still be live.
func (s *State) planOff(names []string, r *Request) (func(), *Refusal) {
	var members []*Node
	succeeded := map[string]bool{}
	_ = hostlist.Each(r.Succeeded, func(name []byte) { succeeded[string(name)] = true }) // the leader made the list
	for _, name := range names {
		hasStrays := len(s.strays[name]) > 0
		switch {
		case r.Spare && !hasStrays && !s.holdsUpRemoval(s.nodes[name]):
			return nil, refuse(NotFound, "no second machine is known under the name %s", name)
		case r.Spare && s.CoversStray(s.nodes[name]) && r.Heard == "" && !succeeded[name]:
			return nil, refuse(Conflict, "%s does not answer, so its earlier machine may be the one that has power: start it, or leave out --spare if both are down", name)
		case s.registered(name) == nil && !hasStrays:
			return nil, unknownName(name)
		case s.nodes[name] != nil:
			members = append(members, s.nodes[name])
		}
	}
	if later := switchedOnSince(members, r); len(later) > 0 {
		refusal := refuseOvertaken(hostlist.Brief(later))
		refusal.SwitchedOn = hostlist.Compress(later)
		return nil, refusal
	}
	if r.Overtaken != "" {
		return nil, refuseOvertaken(r.Overtaken)
	}
	if r.Heard != "" {
		refusal := refuse(StillHeard, "agents were heard in the last few seconds on %s; power those down first, or try again shortly", r.Heard)
		refusal.Heard = strings.TrimSuffix(r.Heard, ",...")
		return nil, refusal
	}
	if r.Spare { // the nodes themselves stay as they are
		return func() { s.forgetSpares(names, succeeded) }, nil
	}
	return s.pursue(Pending{Kind: NodesOff}, names, func() {
		for _, name := range names {
			for _, stray := range s.strays[name] {
				s.rememberUnlimited(name, stray.Unlimited)
			}
		}
		s.forgetStrays(names)
		for _, n := range members {
			n.Down, n.Home = true, cmp.Or(n.Target, n.Home)
			s.touchHold(n)
		}
		s.move(movesTo("", members))
	}), nil
}

func unknownName(name string) *Refusal {
	return refuse(NotFound, "node %s is not registered, and no floor is reserved for it", name)
}

func refuseOvertaken(nodes string) *Refusal {
	return refuse(Conflict, "%s were switched on or added while this request waited; say it again if they are to stay off", nodes)
}

// switchedOnSince returns the nodes that were switched on after the caller of r began to switch them off.
// They may be booting, so their silence does not show that they are down.
func switchedOnSince(nodes []*Node, r *Request) (names []string) {
	// A date further ahead of the request's, in milliseconds, is from before the clocks were set back.
	// Believing it would keep the node on until they had caught up.
	const furthestAhead = 60_000
	for _, n := range nodes {
		if r.At-r.Waited < n.OnAt && n.OnAt <= r.At+furthestAhead {
			names = append(names, n.Name)
		}
	}
	return names
}

// forgetSpares takes the word that under those names, every machine is down but the one that runs as the node.
func (s *State) forgetSpares(names []string, runsAnother map[string]bool) {
	var others []string
	for _, name := range names {
		n := s.nodes[name]
		succeeded := runsAnother[name] && s.HoldsUpSuccessor(n)
		if succeeded && s.Format() >= Format6 {
			s.forgetAllButSuccessor(n)
		}
		if succeeded || s.holdsUpRemoval(n) {
			s.endHold(n)
		}
		if !runsAnother[name] || s.CoversStray(n) {
			others = append(others, name)
		}
	}
	s.forgetStrays(others)
}

// forgetAllButSuccessor frees the floors of the machines that a node had before its last two.
func (s *State) forgetAllButSuccessor(n *Node) {
	successor := s.findStray(n.Name, n.Successor.Hardware.ID, n.Successor.Addr)
	for i := range slices.Backward(s.strays[n.Name]) {
		if i != successor {
			s.dropStray(n.Name, i)
		}
	}
}

// forgetStrays frees the floors of the machines under those names that get no lease.
func (s *State) forgetStrays(names []string) {
	for _, name := range names {
		if n := s.nodes[name]; n != nil {
			s.cancelHandover(n)
		}
		s.dropStrays(name)
	}
}

// depart takes a released node out of the cluster.
func (s *State) depart(n *Node) {
	stray := n.asStray()
	stray.Unlimited = s.unlimitedOf(n, n.Down)
	s.unreserve(n)
	s.editJobs().Vacate(n.seat)
	s.dropMember(n)
	delete(s.mismatches, n.Name)
	delete(s.overdrawn, n.Name)
	delete(s.onTrial, n.Name)
	delete(s.hung, n.Name)
	if n.Home != "" {
		// Its device may keep its floor while it is off, and draw it as soon as it is powered: see Node.Dormant.
		s.off[n.Name] = &Node{Name: n.Name, Number: n.Number, Sheet: n.Sheet, Floor: n.Floor, HiddenFloor: n.HiddenFloor, Home: n.Home, Dormant: s.dormantFloor(n, stray), Circuit: n.Circuit}
		s.keepDoubts(s.off[n.Name], *n)
		if n.Hardware != nil && n.Hardware.Min < n.Sheet.Min {
			s.off[n.Name].DormantMin = n.Hardware.Min
		}
	} else {
		s.vacate(n)
	}
	if !n.Down && stray.Floor > 0 { // nobody has said that it is powered down, so it may draw its floor for good
		s.addStray(stray)
	} else {
		s.rememberUnlimited(n.Name, stray.Unlimited)
	}
}

// planOn reserves the floors of nodes that are off, before they are powered. Those that
// are on already are left as they are, but are awaited too: their floors may still be waiting for room.
func (s *State) planOn(nodes []*Node, r *Request) (func(), *Refusal) {
	var returning []*Node
	var growth growth
	for _, n := range nodes {
		switch n.Stage() {
		case BeingRemoved:
			return nil, refuseRemoved(n)
		case Entering, On:
			continue
		case Off:
			s.countEntry(&growth, n)
		case GoingOff: // its floor is still reserved
		}
		returning = append(returning, n)
	}
	return s.pursue(Pending{Kind: NodesOn}, namesOf(nodes), func() {
		for _, n := range nodes {
			n.OnAt = r.At
		}
		for i, m := range s.placeAtHome(returning) {
			n := returning[i]
			n.WasDown = n.Down
			n.Home, n.Down = "", false
			if n.member() { // it had not left yet
				s.expectBoot(n)
				s.setTarget(n, m.To)
				continue
			}
			delete(s.off, n.Name)
			s.enter(n, m.To)
		}
		s.wakeJobs()
	}), cmp.Or(s.explainDormant(s.checkGrowth(growth), returning), s.checkUnlimited(returning))
}
