package state

import (
	"slices"
	"strconv"
)

// The kinds of request about the roots themselves. The state only checks and records them, since package consensus keeps the list of roots.
const (
	AddRoot    Kind = "add_root"    // Name is its number, and To its address
	RemoveRoot Kind = "remove_root" // Name is its number
)

func rootKinds() kindTable {
	return kindTable{
		AddRoot: {
			terms: terms{Admins, atEither, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planRootChange, bounds: boundsNothing,
		},
		RemoveRoot: {
			terms: terms{Admins, atEither, mayLower, unbounded, bySensors, everyNode}, format: Format4,
			plan: (*State).planRootChange, bounds: boundsNothing,
		},
	}
}

// planRootChange keeps roots that may have been rolled back from making a list that would pass for later than today's.
func (s *State) planRootChange(*Request) (func(), *Refusal) {
	if s.Doubts.Has(DoubtDisks) {
		return nil, refuse(Conflict, "these roots may have been rolled back, so they cannot be changed; start today's roots, or if these are today's, say `wattlease confirm` first")
	}
	return func() {}, nil
}

// RootChange adds root ID at Address or, without one, removes it.
type RootChange struct {
	Address string
	ID      int
}

// RootChange returns what a request about the roots asks for.
func (r *Request) RootChange() RootChange {
	id, _ := strconv.Atoi(r.Name) // an addition has no number until it has been checked
	return RootChange{Address: r.To, ID: id}
}

// RootChanges returns the last saved change of each root, the newest first. It leaves out
// those from before a recovery, which may have begun with other roots.
func (s *State) RootChanges() (changes []RootChange) {
	for _, c := range slices.Backward(s.History) {
		if len(s.Gaps) > 0 && c.Result.Revision < s.Gaps[len(s.Gaps)-1].Recovery {
			break
		}
		if kind := c.Request.Kind; kind != AddRoot && kind != RemoveRoot || c.Result.Refusal != nil {
			continue
		}
		if change := c.Request.RootChange(); !slices.ContainsFunc(changes, func(later RootChange) bool { return later.ID == change.ID }) {
			changes = append(changes, change)
		}
	}
	return changes
}

// FirstTry returns the request with that ID as the history has it, or nil.
func (s *State) FirstTry(id string) *Request {
	if i, found := s.findChange(s.results[id].Revision); found && s.Answered(id) {
		return new(s.History[i].Request)
	}
	return nil
}
