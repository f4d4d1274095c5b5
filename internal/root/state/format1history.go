package state

import (
	"slices"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// maxNamesCompared bounds the time that an upgrade spends on the history's hostlists.
const maxNamesCompared = 1 << 20

// doubtOvertaken marks each change in a history of format 1 that a later one may have undone
// before it took effect. That format kept no record of it, so a lowering that never held
// would answer "enforced".
func (s *State) doubtOvertaken(nodes []storedNode) {
	var highestCap power.Watts
	floors, moves := laterNodes{names: map[string]bool{}}, laterNodes{names: map[string]bool{}}
	for _, n := range nodes {
		if n.Target != n.Enclave && n.MoveSince == 0 { // just after a restore, that format did not wait for moves
			moves.names[n.Name] = true
		}
	}
	for _, c := range slices.Backward(s.History) {
		if c.Result.Refusal != nil {
			continue
		}
		switch r := &c.Request; r.Kind {
		case SetCap:
			c.Doubted, highestCap = r.Watts < highestCap, max(highestCap, r.Watts)
		case SetFloor:
			c.Doubted = floors.add(r.Nodes)
		case MoveNodes, RemoveNodes, CreateEnclave:
			c.Doubted = moves.add(r.Nodes)
		case SplitEnclave, MergeEnclaves, EndEnclave:
			c.Doubted = moves.addUnknown()
		}
	}
}

// laterNodes are the nodes of the later changes of one sort.
type laterNodes struct {
	names    map[string]bool
	compared int
	unknown  bool // they may be any
}

// add takes in a change's hostlist, and reports whether it may share a node with those before.
func (l *laterNodes) add(list string) (overlaps bool) {
	if l.unknown {
		return true
	}
	names, err := hostlist.Expand(list)
	l.compared += len(names)
	cutShort := err != nil || len(list) > maxRecordedNodes
	if cutShort || l.compared > maxNamesCompared {
		return l.addUnknown()
	}
	overlaps = slices.ContainsFunc(names, func(name string) bool { return l.names[name] })
	for _, name := range names {
		l.names[name] = true
	}
	return overlaps
}

// addUnknown is add for a change whose nodes the history does not have.
func (l *laterNodes) addUnknown() (overlaps bool) {
	overlaps, l.unknown = l.unknown || len(l.names) > 0, true
	return overlaps
}
