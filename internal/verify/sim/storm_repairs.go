package sim

import (
	"slices"
	"time"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/power"
	"wattlease/internal/root/state"
)

// findingLimit is how long the roots may take over two waits that are longer than the limit on
// reuse by design. After a recovery they listen for 12 s. And a lease goes to another
// machine only after the first has been silent for 8 s, and then waited out.
const findingLimit = 35 * time.Second

// demandMachinesFound demands that the roots come to know every running machine but for a faulty one, and
// starts the operator's repairs. It lets time pass only for one of the waits of findingLimit.
// In any other case the machines must be found within the limit on reuse.
func (s *storm) demandMachinesFound(faulty *node) {
	waits := s.recovered || s.rearranged && slices.ContainsFunc(s.world.nodes, s.awaitsLease)
	if waits && !s.await(findingLimit, func() bool { return s.missing(faulty) == "" }) {
		s.fail("cap", "after a healthy %v, %s: %s", findingLimit, s.missing(faulty), s.potentials())
	}
	if s.rearranged {
		s.missingMachine = s.missing
	}
	s.keepRepairing()
}

// awaitsLease reports whether a machine runs under a name whose lease is another machine's, or is passing on.
func (s *storm) awaitsLease(n *node) bool {
	saved := s.log.state.Node(n.name)
	if n.unpowered || saved == nil || saved.Hardware == nil {
		return false
	}
	return !n.hasLeaseOf(saved) || saved.Successor != nil
}

// missing names a running machine that the roots have not reserved for or do not serve, if there is one.
func (s *storm) missing(faulty *node) string {
	if !s.log.state.Created() || s.log.state.Recovering {
		return "the recovery is not over"
	}
	served := map[string]bool{}
	for i := range s.nodes {
		n := &s.nodes[i]
		_, own := n.reserve(s.state)
		if own != nil && own.Successor == nil && !n.unpowered && !n.restartedAsAnother(own) {
			served[n.name] = true
		}
	}
	for i := range s.nodes {
		n := &s.nodes[i]
		switch {
		case n.unpowered || faulty != nil && n.name == faulty.name:
		case !n.counted:
			return "the floor of " + n.name + " is not reserved"
		case n.outdated == clock.Never && s.now >= n.excusedUntil && n.hasLeaseOf(s.state.Node(n.name)):
			return "the lease of " + n.name + " is in no ledger"
		case s.state.Node(n.name) != nil && !served[n.name]:
			return "no running machine has the lease of " + n.name
		}
	}
	return ""
}

// keepRepairing does, from now on, what only an operator can. It keeps every limit above the floors that
// have been found, and says that the spare machine's node is off while no machine has its name.
func (s *storm) keepRepairing() {
	const again = 250 * time.Millisecond
	if s.repairing {
		return
	}
	s.repairing = true
	var off *request
	var firstOff clock.Time // of those since the last that was not refused
	var look func()
	look = func() {
		s.after(again, look)
		saved, name := s.log.state, s.layout.nodes[s.spare().number]
		if !saved.Created() || s.unanswered() {
			return
		}
		s.repairCircuits()
		s.repairSchedule()
		if saved.Doubts.Has(state.DoubtKeys) {
			s.ask(state.Request{Kind: state.ConfirmTokens})
		}
		calledOn := saved.Node(name) != nil && !saved.Node(name).Down
		running := !s.spare().unpowered && s.spare().name == name
		if calledOn && !running {
			// A late copy of an announcement has this refused for 5 s after it arrives, and the cap need not wait for that.
			refused := off != nil && off.result.Refusal != nil
			if !refused {
				firstOff = s.now
			} else if quiet := off.answeredAt.Sub(max(firstOff, s.spare().lastDue)); quiet > reuseLimit {
				s.fail("reuse", "%v after its last message, `node off %s` is still refused: %v", quiet, name, off.result.Refusal)
			}
			if off = s.ask(state.Request{Kind: state.NodesOff, Nodes: name}); !refused {
				return
			}
		}
		switch lowest := saved.LowestCap(); {
		case lowest > saved.Feed:
			s.ask(state.Request{Kind: state.SetFeed, Watts: power.Max})
		case lowest > saved.Cap && (saved.Tie == nil || !saved.Tie.Leaving): // a hall that is leaving refuses that
			s.ask(state.Request{Kind: state.SetCap, Watts: min(lowest+s.watts(0, 3000), saved.Feed)})
		}
	}
	look()
}

// repairCircuits keeps each limit above the floors that have been found, and vouches for the
// circuits after a recovery.
func (s *storm) repairCircuits() {
	saved := s.log.state
	for _, c := range saved.Circuits {
		if lowest := saved.LowestLimit(c); lowest > c.Limit {
			s.ask(state.Request{Kind: state.SetLimit, Name: c.Name, Watts: lowest + s.watts(0, 3000)})
		}
	}
	if saved.Doubts.Has(state.DoubtCircuits) {
		s.ask(state.Request{Kind: state.ConfirmCircuits})
	}
}

// repairSchedule gives the machine its whole cap back.
func (s *storm) repairSchedule() {
	sc := s.log.state.Schedule
	for _, l := range sc.Limits {
		s.ask(state.Request{Kind: state.RemoveLimit, Name: l.Name})
	}
	for _, l := range sc.Loads {
		s.ask(state.Request{Kind: state.RemoveLoad, Name: l.Name})
	}
	if sc.Ramp != 0 {
		s.ask(state.Request{Kind: state.SetRamp})
	}
	if s.log.state.Doubts.Has(state.DoubtLimits) {
		s.ask(state.Request{Kind: state.ConfirmLimits})
	}
}
