package state

import (
	"maps"
	"slices"
)

// Kind says what a Request asks for. Its values are stored on disk. Each kinds_*.go declares
// the kinds of one feature, with the fields of a Request that each one reads.
type Kind string

// kindSpec is all that the roots and the API go by when they take a request of some kind.
// Logs are replayed by it, so a change to a released row can rewrite the past.
type kindSpec struct {
	terms
	traits traits
	format Format // that first had the kind; it may be left out for format 3 or older

	plan planner
	// bounds reports whether a request that has just been saved sets a limit over some watched machine.
	bounds func(*State, *Request) bool
	// was, if set, puts into words what a request is about to replace.
	was func(*State, *Request) string
	// visits, if set, returns about how many nodes a request would visit that its hostlists do not name.
	visits func(*State, *Request) int
}

// planner checks a request, and returns the function that carries it out.
type planner func(*State, *Request) (func(), *Refusal)

type kindTable map[Kind]kindSpec

// kinds has every kind of request.
var kinds = kindTable{}

// The rows are joined only once the package has started, because some planners look kinds up.
func init() {
	for _, table := range []kindTable{limitKinds(), nodeKinds(), circuitKinds(), jobKinds(), tokenKinds(), rootKinds(), eventKinds(), hallKinds()} {
		maps.Copy(kinds, table)
	}
}

// Kinds returns every kind of request, in order.
func Kinds() []Kind { return slices.Sorted(maps.Keys(kinds)) }

// always returns the planner of a change that is never refused.
func always(change func(*State)) planner {
	return func(s *State, _ *Request) (func(), *Refusal) { return func() { change(s) }, nil }
}

// planNothing is for a request that is only recorded.
func planNothing(*State, *Request) (func(), *Refusal) { return func() {}, nil }

// AskAHall is a site's answer to a call about nodes or jobs.
const AskAHall = "this is a site, which has halls and no nodes; name a hall's directory with --cluster"

// checkLevel refuses a request that belongs to the other level of the tree.
func (s *State) checkLevel(kind Kind) *Refusal {
	switch level := kinds[kind].level; {
	case s.IsSite && kind == SetRamp: // a hall's draw rises to its base without asking
		return refuse(Invalid, "a site cannot bound how fast its halls' draw rises; set a ramp in each hall")
	case s.IsSite && level == atCluster:
		return refuse(Invalid, AskAHall)
	case !s.IsSite && level == atSite:
		return refuse(Invalid, "this cluster is not a site; name the site's directory with --cluster")
	}
	return nil
}
