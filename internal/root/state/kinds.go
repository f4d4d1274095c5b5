package state

import "maps"

// Kind says what a Request asks for. Its values are stored on disk. Each kinds_*.go declares
// the kinds of one feature, with the fields of a Request that each one reads.
type Kind string

// planner checks a request, and returns the function that carries it out.
type planner func(*State, *Request) (func(), *Refusal)

// kindTable says how the state handles some kinds of request.
type kindTable map[Kind]struct {
	plan   planner
	format Format // that first had the kind; it may be left out for format 3 or older
}

// kinds has every kind of request.
var kinds = joinKinds(limitKinds, nodeKinds, circuitKinds, jobKinds, tokenKinds, rootKinds, eventKinds, hallKinds, tieKinds)

func joinKinds(tables ...kindTable) kindTable {
	all := kindTable{}
	for _, table := range tables {
		maps.Copy(all, table)
	}
	return all
}

// always returns the planner of a change that is never refused.
func always(change func(*State)) planner {
	return func(s *State, _ *Request) (func(), *Refusal) { return func() { change(s) }, nil }
}
