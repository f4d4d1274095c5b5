package state

import (
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// A change of nodes gives each node that it names a goal, such as a floor or an enclave. It is enforced once
// all have reached that goal. It is replaced if a later request first gives any of them another, even one
// that had reached it: there is then no moment at which they all obeyed.

// Goals is a set of the things that requests can ask of a node. Its values are stored on disk.
type Goals uint8

const (
	floorGoal Goals = 1 << iota
	minGoal
	maxGoal
	deviceGoal // its device and its hold
	enclaveGoal
	onGoal  // it is registered and on, so it may be powered
	offGoal // it has not been switched on or added since
)

// wishes is what has been asked of a node. That of a node which is removed is zero.
type wishes struct {
	floor   power.Watts
	sheet   datasheet.Sheet
	enclave string // empty unless it is on
}

func (s *State) wishesOf(name string) wishes {
	n := s.registered(name)
	if n == nil || n.Stage() == BeingRemoved {
		return wishes{}
	}
	return wishes{n.Floor, *n.Sheet, n.Target}
}

// undoneBy returns the goals that no longer stand once the wishes have become next.
func (w wishes) undoneBy(next wishes) Goals {
	wasOn, isOn := w.enclave != "", next.enclave != ""
	return floorGoal.when(w.floor != next.floor) |
		minGoal.when(w.sheet.Min != next.sheet.Min) |
		maxGoal.when(w.sheet.Max != next.sheet.Max) |
		deviceGoal.when(w.sheet.Device != next.sheet.Device || w.sheet.Hold != next.sheet.Hold || w.sheet.Mode != next.sheet.Mode) |
		enclaveGoal.when(w.enclave != next.enclave) |
		onGoal.when(wasOn && !isOn) |
		offGoal.when(!wasOn && isOn)
}

func (g Goals) when(condition bool) Goals {
	if condition {
		return g
	}
	return 0
}

// goalsOf returns the goals that a change of that kind can have.
func goalsOf(kind Kind) Goals {
	switch kind {
	case SetFloor:
		return floorGoal
	case SetHardware:
		return minGoal | maxGoal | deviceGoal
	case MoveNodes:
		return enclaveGoal
	case AddNodes, NodesOn:
		return onGoal
	case RemoveNodes, NodesOff:
		return offGoal
	default:
		return 0
	}
}

// pursue returns the function that carries out a change of some nodes. It makes the change, replaces the pending
// changes whose goals that undoes, and makes p pending until the nodes have obeyed.
func (s *State) pursue(p Pending, names []string, change func()) func() {
	return func() {
		if len(s.Pending) == 0 {
			change()
		} else {
			s.keepConfirmations()
			undone := s.goalsUndoneBy(change, names)
			s.markReplaced(func(earlier Pending) bool { return earlier.hasGoalIn(undone) })
		}
		p.Named, p.NamedCount = hostlist.Compress(names), len(names)
		s.awaitNames(p, names)
	}
}

// goalsUndoneBy makes a change of some nodes, and returns the goals that it has undone on each.
func (s *State) goalsUndoneBy(change func(), names []string) map[string]Goals {
	before := make([]wishes, len(names))
	for i, name := range names {
		before[i] = s.wishesOf(name)
	}
	change()
	undone := map[string]Goals{}
	for i, name := range names {
		if goals := before[i].undoneBy(s.wishesOf(name)); goals != 0 {
			undone[name] = goals
		}
	}
	return undone
}

// hasGoalIn reports whether p gave any of those nodes one of the goals that are listed for it.
func (p *Pending) hasGoalIn(nodes map[string]Goals) (found bool) {
	goals := goalsOf(p.Kind) &^ p.Spared
	if goals == 0 || len(nodes) == 0 {
		return false
	}
	if p.Named == "" { // it was saved in format 1 or 2
		return slices.ContainsFunc(p.Nodes, func(name string) bool { return nodes[name]&goals != 0 })
	}
	_ = hostlist.Each(p.Named, func(name []byte) { found = found || nodes[string(name)]&goals != 0 }) // Compress wrote it
	return found
}

func namesOf(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

// refuseRemoved refuses to give a goal to a node that is being removed, since it would never reach it.
func refuseRemoved(n *Node) *Refusal {
	return refuse(Conflict, "node %s is being removed; add it again once it has left", n.Name)
}
