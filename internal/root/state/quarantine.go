package state

import (
	"iter"
	"maps"
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// A device that was caught above its setting is in quarantine, and counts at its highest setting in every sum of maydraw.go.
// Idle, it reads the same whether or not it has been mended. So only three things end a quarantine: a test that the device
// passes under load, a reboot of its machine, and an operator's word. Stored fields and messages call a quarantine a trial.

// Trial says that a node's quarantine has begun, or that it has ended, and with it any test or clearing.
type Trial struct {
	Node  string
	On    bool
	Stray uint64 `cbor:",omitempty"` // the machine's ID, if it gets no lease

	Passed, Partly bool `cbor:",omitempty" format:"7"` // as in Node
}

// OnTrial yields the nodes that are in quarantine, in no fixed order.
func (s *State) OnTrial() iter.Seq[*Node] { return maps.Values(s.onTrial) }

// Untested returns the headroom that is kept from others for the node's quarantine. It reaches to the
// device's highest setting, since a lower registered one does not hold it. An overdrawn node has its range set aside instead.
func (n *Node) Untested() power.Watts { return n.untestedAbove(n.Published) }

// ManagersReserve returns the part of Untested that the node's manager keeps. The roots set the rest aside.
func (n *Node) ManagersReserve() power.Watts { return n.counted.untested }

func (n *Node) untestedAbove(floor power.Watts) power.Watts {
	if !n.OnTrial || n.Overdraw != 0 || n.Hardware == nil {
		return 0
	}
	return max(n.Hardware.Max-floor, 0)
}

// Untested is as for a node.
func (stray Stray) Untested() power.Watts {
	return (&Node{OnTrial: stray.OnTrial, Overdraw: stray.Overdraw, Hardware: stray.Hardware}).untestedAbove(stray.Floor)
}

// isDisobeyedBy reports whether the node is above its setting, or is in quarantine and so may pass a maximum that p sets.
func (p *Pending) isDisobeyedBy(n *Node, format Format) bool {
	if n.Overdraw != 0 || !n.OnTrial || n.Hardware == nil || format < Format7 {
		return n.Overdraw != 0
	}
	var maximum power.Watts
	if p.Kind == SetJobPriority && p.Range != nil {
		maximum = n.JobRange().Max
	} else if p.Kind == SetHardware && p.Spared&maxGoal == 0 {
		maximum = n.Range().Max
	}
	return 0 < maximum && maximum < n.Hardware.Max
}

// withTrial completes a node's sums, after withOverdraw. Its manager keeps only the registered range, so the roots set the rest aside.
func (f floorSums) withTrial(n *Node) floorSums {
	all := n.untestedAbove(f.needed)
	if all > 0 {
		f.untested = min(all, max(n.Range().Max-f.needed, 0))
	}
	f.aside, f.unkept = f.aside+all-f.untested, max(f.untested-n.Kept, 0)
	if n.OnTrial || n.Overdraw != 0 {
		f.unheld = f.needed - f.reserved
	}
	return f
}

func (s *State) recordTrials(trials []Trial) {
	for _, t := range trials {
		if t.Stray != 0 {
			s.recordStrayTrial(t)
		} else if n := s.nodes[t.Node]; n != nil && (n.OnTrial != t.On || n.Testing || n.Cleared) {
			s.setTrial(n, t.On)
			n.Passed, n.Partly = t.Passed, t.Partly
			s.followLimit(n)
			s.touch(n)
		}
	}
}

func (s *State) recordStrayTrial(t Trial) {
	if i := s.strayWithID(t.Node, t.Stray); i >= 0 {
		stray := s.dropStray(t.Node, i)
		stray.OnTrial, stray.Cleared = t.On, false
		s.addStray(stray)
	}
}

// handsQuarantineTo reports whether the stray is in quarantine, and may be the next machine with no reboot in between.
// An agent makes an ID up only when its machine has another's, and does so anew in each run.
func (stray Stray) handsQuarantineTo(next Stray) bool {
	restarted := next.OwnID || stray.OwnID && stray.Addr.Addr() == next.Addr.Addr()
	return stray.OnTrial && stray.Hardware != nil && (stray.Hardware.ID == next.Hardware.ID || restarted)
}

// inheritDistrust follows a stray's becoming the machine of a node.
func (s *State) inheritDistrust(n *Node, stray Stray) {
	if stray.Overdraw != 0 {
		s.setOverdraw(n, stray.Overdraw)
	}
	if testing := n.Testing; n.OnTrial != stray.OnTrial {
		s.setTrial(n, stray.OnTrial)
		n.Testing = testing // only a load decides a test
	}
	n.Cleared = stray.Cleared
}

func (s *State) setTrial(n *Node, on bool) {
	n.Passed, n.Partly = false, false
	if n.OnTrial, n.Testing, n.Cleared = on, false, false; on {
		s.onTrial[n.Name] = n
	} else {
		n.Kept = 0
		delete(s.onTrial, n.Name)
	}
	s.setOverdraw(n, n.Overdraw) // to keep the totals
}

// keepDoubts gives a node what outlasts an operator's word that its machine was powered down. That ends a quarantine, of which
// an agent that runs elsewhere must be told. It decides no test.
func (s *State) keepDoubts(n *Node, before Node) {
	if s.Format() >= Format7 {
		n.Testing, n.OddTest, n.Cleared = before.Testing, before.OddTest, before.OnTrial || before.Cleared
	}
}

// forgetClearings follows a recovery, which may have lost a later quarantine or test. An agent that still knows of one is believed again.
func (s *State) forgetClearings() {
	for _, nodes := range []map[string]*Node{s.nodes, s.off} {
		for _, n := range nodes {
			n.Cleared, n.Passed, n.Partly = false, false, false
		}
	}
	for _, strays := range s.strays {
		for i := range strays {
			strays[i].Cleared = false
		}
	}
}

// planTest has devices tested by the next load on their nodes. It reserves nothing, since they have not been caught.
func (s *State) planTest(nodes []*Node, _ *Request) (func(), *Refusal) {
	for _, n := range nodes {
		if !n.member() || n.watched() || n.UnguardedDraw() != 0 {
			return nil, refuse(Conflict, "node %s is off, only watched or has no guard, so no setting can test its device", n.Name)
		}
	}
	return func() {
		for _, n := range nodes {
			if n.Passed, n.Partly = false, false; !n.Testing {
				n.Testing, n.OddTest = true, !n.OddTest
				s.touch(n)
			}
		}
	}, nil
}

// planClear takes an operator's word that the devices under some names obey. The names may be those of removed machines.
func (s *State) planClear(names []string, _ *Request) (func(), *Refusal) {
	var overdrawn []string
	for _, name := range names {
		n, strays := s.registered(name), s.strays[name]
		if n == nil && len(strays) == 0 {
			return nil, unknownName(name)
		}
		if n != nil && n.Overdraw != 0 || slices.ContainsFunc(strays, func(stray Stray) bool { return stray.Overdraw != 0 }) {
			overdrawn = append(overdrawn, name)
		}
	}
	if overdrawn != nil {
		return nil, refuse(Conflict, "the devices of %s were last seen above their settings; mend them and try again once `wattlease status` "+
			"calls them quarantined, or power them down and run `wattlease node off`", hostlist.Brief(overdrawn))
	}
	return func() {
		for _, name := range names {
			s.clearDevices(name)
		}
	}, nil
}

func (s *State) clearDevices(name string) {
	if n := s.off[name]; n != nil {
		n.Testing = false
	}
	if n := s.nodes[name]; n != nil && (n.OnTrial || n.Testing) {
		cleared := n.OnTrial || n.Cleared
		s.setTrial(n, false)
		n.Cleared = cleared
		s.followLimit(n)
		s.touch(n)
	}
	for i, stray := range slices.Backward(slices.Clone(s.strays[name])) {
		if stray.OnTrial {
			s.dropStray(name, i)
			stray.OnTrial, stray.Cleared = false, true
			s.addStray(stray)
		}
	}
}
