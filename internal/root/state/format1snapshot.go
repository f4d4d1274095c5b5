package state

import (
	"slices"

	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/hostlist"
	"wattlease/internal/base/power"
)

// This file turns a snapshot of format 1 into a present one. format1.go replays that format's entries.

// storedFloor is what was reserved for a removed node.
type storedFloor struct {
	Node  string
	Floor power.Watts
}

// migrate fills in what a snapshot of format 1 lacks, but for the feed: the first leader
// takes that from its cluster file.
func (s *State) migrate(img *image) {
	s.Device = datasheet.Ideal
	img.Sheets = []datasheet.Sheet{*s.defaultSheet()}
	if len(s.History) == MaxHistory { // so older changes may have left it
		s.Dropped = s.History[0].Result.Revision - 1
	}
	s.doubtOvertaken(img.Nodes)
	for _, d := range img.Departed {
		s.addStray(Stray{Node: d.Node, Floor: d.Floor, Cause: StrayRemoved})
	}
	for i, p := range s.Pending {
		if p.Kind != SetCap {
			continue
		}
		s.Pending[i].Cap = s.Cap
		if at, found := s.findChange(p.Revision); found {
			s.Pending[i].Cap = s.History[at].Request.Watts
		}
	}
	for _, p := range slices.Clone(s.Pending) {
		if p.Kind == SetCap {
			s.markReplacedBy(p.Revision, func(q Pending) bool { return q.Kind == SetCap && q.Revision < p.Revision && q.Cap < p.Cap })
		}
	}
}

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
