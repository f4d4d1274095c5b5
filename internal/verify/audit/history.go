package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// change is a request, with what the whole record says of it.
type change struct {
	do          scenario.Action
	outcome     scenario.Outcome
	watts       power.Watts // the cap, the limit or the floor
	circuit     int         // whose limit it sets, by its number in the wiring
	circuitName string
	nodes       []int
	enclave     string // that a move is to

	revision uint64
	position int // among the saved changes, from 1; 0 for what holds at the start

	// Each of these is never if it was not reached.
	sent, answered, applied, done int64
}

// setsLimit tells a change of the cap, or of the limit of one of the machine's circuits.
func (c *change) setsLimit() bool { return c.circuit != noCircuit }

func bySent(x, y *change) int { return cmp.Compare(x.sent, y.sent) }

// history is the ledger and the requests, in the order that they took effect.
type history struct {
	revisions []record.Ledger // one for each, at the time from which it counts
	saved     []*change       // by revision
	refused   []*change
	doubtful  []*change // floors and moves that may or may not have been saved
	adopted   []*change // a site's halls' changes that have taken effect

	limits           []limit   // by circuit, so the cap is first
	floors, enclaves [][]claim // of node 1 first
}

// readHistory sorts the requests by outcome, and puts the saved ones in the order of their revisions.
func (a *auditor) readHistory(requests []record.Request) error {
	a.readRevisions()
	var unknownLimits []*change
	for i := range requests {
		c, err := a.newChange(&requests[i])
		switch {
		case err != nil:
			return fmt.Errorf("%s: request %d: %w", record.RequestsFile, i+1, err)
		case c.outcome == scenario.Refused:
			a.refused = append(a.refused, c)
		case c.outcome == scenario.Unknown && c.setsLimit(): // the ledger will show whether it was saved
			unknownLimits = append(unknownLimits, c)
		case c.outcome == scenario.OK || c.revision != 0:
			a.saved = append(a.saved, c)
		default:
			a.doubtful = append(a.doubtful, c)
		}
	}
	byRevision := func(x, y *change) int {
		return cmp.Or(cmp.Compare(x.revision, y.revision), bySent(x, y))
	}
	slices.SortFunc(a.saved, byRevision)
	a.saved = append(a.saved, a.followLimits(unknownLimits)...)
	slices.SortFunc(a.saved, byRevision)
	a.placeSaved()
	a.readClaims()
	return nil
}

func orElse[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}

func (a *auditor) newChange(r *record.Request) (c *change, err error) {
	c = &change{
		do: r.Do, outcome: r.Outcome, enclave: orElse(r.To, ""), revision: orElse(r.Revision, 0), circuit: noCircuit,
		sent: r.SentUS, answered: orElse(r.SavedUS, orElse(r.AnsweredUS, never)), applied: never, done: orElse(r.DoneUS, never),
	}
	switch {
	case r.Outcome != scenario.OK && r.Outcome != scenario.Refused && r.Outcome != scenario.Unknown:
		return nil, errors.New("its outcome must be ok, refused or unknown")
	case r.Outcome == scenario.OK && r.Revision == nil:
		return nil, errors.New("it is ok, but has no revision")
	case r.Do == scenario.SetCap && r.Cap != nil:
		c.watts, c.circuit = *r.Cap, scenario.WholeMachine
	case r.Do == scenario.SetLimit && r.Circuit != nil && r.Limit != nil:
		c.watts, c.circuitName, c.circuit = *r.Limit, *r.Circuit, cmp.Or(a.circuitNumbers[*r.Circuit], noCircuit)
	case r.Do == scenario.SetFloor && r.Nodes != nil && r.Floor != nil, r.Do == scenario.Move && r.Nodes != nil && r.To != nil:
		c.watts = orElse(r.Floor, 0)
		c.nodes, err = a.machine.ParseNodes(*r.Nodes)
	default:
		return nil, errors.New("it must be a set_cap with cap_w, a set_limit with circuit and limit_w, a set_floor with nodes and floor_w, or a move with nodes and to")
	}
	if c.outcome == scenario.Unknown {
		c.answered = never // it may still land after its client gave up
	}
	return c, err
}

// placeSaved numbers the saved changes, and finds when each was first applied.
func (a *auditor) placeSaved() {
	applied := never
	for i, c := range slices.Backward(a.saved) {
		if r := a.firstFrom(c.revision); r < len(a.revisions) {
			applied = min(applied, a.revisions[r].TimeUS)
		}
		applied = min(applied, c.answered)
		c.position, c.applied = i+1, applied
	}
	for _, c := range a.saved {
		if c.setsLimit() {
			a.limits[c.circuit].changes = append(a.limits[c.circuit].changes, c)
		}
	}
}

// describe names a request in a violation.
func (a *auditor) describe(c *change) string {
	switch c.do {
	case scenario.SetCap:
		return fmt.Sprintf("set_cap %v", c.watts)
	case scenario.SetLimit:
		return fmt.Sprintf("set_limit %v on %.60s", c.watts, c.circuitName)
	case scenario.SetFloor:
		return fmt.Sprintf("set_floor %v on %.60s", c.watts, a.machine.Hostlist(c.nodes))
	default:
		return fmt.Sprintf("move of %.60s to %s", a.machine.Hostlist(c.nodes), c.enclave)
	}
}
