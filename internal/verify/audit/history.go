package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sort"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// change is a request, with what the whole record says of it.
type change struct {
	do      scenario.Action
	outcome scenario.Outcome
	watts   power.Watts // the cap or the floor
	nodes   []int
	enclave string // that a move is to

	revision uint64
	position int // among the saved changes, from 1; 0 for what holds at the start

	// Each of these is never if it was not reached.
	sent, answered, applied, done int64
}

func bySent(x, y *change) int { return cmp.Compare(x.sent, y.sent) }

// history is the ledger and the requests, in the order that they took effect.
type history struct {
	revisions []record.Ledger // one for each, at the time from which it counts
	saved     []*change       // by revision
	refused   []*change
	doubtful  []*change // floors and moves that may or may not have been saved

	caps             []*change // the scenario's, then the saved ones
	floors, enclaves [][]claim // of node 1 first
}

func (a *auditor) readHistory() error {
	a.readRevisions()
	var unknownCaps []*change
	for i := range a.Requests {
		c, err := a.newChange(&a.Requests[i])
		switch {
		case err != nil:
			return fmt.Errorf("%s: request %d: %w", record.RequestsFile, i+1, err)
		case c.outcome == scenario.Refused:
			a.refused = append(a.refused, c)
		case c.outcome == scenario.Unknown && c.do == scenario.SetCap:
			unknownCaps = append(unknownCaps, c)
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
	a.saved = append(a.saved, a.followCaps(unknownCaps)...)
	slices.SortFunc(a.saved, byRevision)
	a.placeSaved()
	a.readClaims()
	return nil
}

// readRevisions keeps the earliest line of each revision. Every replica writes
// one, and a restarted replica may write it again.
func (a *auditor) readRevisions() {
	lines := slices.Clone(a.Ledger)
	slices.SortStableFunc(lines, func(x, y record.Ledger) int {
		return cmp.Or(cmp.Compare(x.Revision, y.Revision), cmp.Compare(x.TimeUS, y.TimeUS))
	})
	for _, line := range lines {
		last := len(a.revisions) - 1
		if last < 0 || a.revisions[last].Revision != line.Revision {
			a.revisions = append(a.revisions, line)
		} else if !sameBooks(a.revisions[last], line) {
			a.breakAt(CapChange, line.TimeUS, "the ledger", "two lines of revision %d differ, so a saved change was overwritten", line.Revision)
		}
	}
	for i := len(a.revisions) - 2; i >= 0; i-- { // applying a revision implies those before it
		a.revisions[i].TimeUS = min(a.revisions[i].TimeUS, a.revisions[i+1].TimeUS)
	}
}

func sameBooks(x, y record.Ledger) bool {
	// Equal lines read from files share one map, which spares comparing it.
	shared := reflect.ValueOf(x.Held).Pointer() == reflect.ValueOf(y.Held).Pointer()
	return x.Cap == y.Cap && x.Floors == y.Floors && (shared || maps.Equal(x.Held, y.Held))
}

func orElse[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}

func (a *auditor) newChange(r *record.Request) (c *change, err error) {
	c = &change{
		do: r.Do, outcome: r.Outcome, enclave: orElse(r.To, ""), revision: orElse(r.Revision, 0),
		sent: r.SentUS, answered: orElse(r.SavedUS, orElse(r.AnsweredUS, never)), applied: never, done: orElse(r.DoneUS, never),
	}
	switch {
	case r.Outcome != scenario.OK && r.Outcome != scenario.Refused && r.Outcome != scenario.Unknown:
		return nil, errors.New("its outcome must be ok, refused or unknown")
	case r.Outcome == scenario.OK && r.Revision == nil:
		return nil, errors.New("it is ok, but has no revision")
	case r.Do == scenario.SetCap && r.Cap != nil:
		c.watts = *r.Cap
	case r.Do == scenario.SetFloor && r.Nodes != nil && r.Floor != nil, r.Do == scenario.Move && r.Nodes != nil && r.To != nil:
		c.watts = orElse(r.Floor, 0)
		c.nodes, err = a.machine.ParseNodes(*r.Nodes)
	default:
		return nil, errors.New("it must be a set_cap with cap_w, a set_floor with nodes and floor_w, or a move with nodes and to")
	}
	if c.outcome == scenario.Unknown {
		c.answered = never // it may still land after its client gave up
	}
	return c, err
}

// followCaps checks that every revision shows the last cap saved, and returns
// the unknown requests that the ledger turns out to show.
func (a *auditor) followCaps(unknown []*change) (shown []*change) {
	slices.SortFunc(unknown, bySent)
	want, saved := a.machine.Cap, a.saved
	for _, line := range a.revisions {
		for ; len(saved) > 0 && saved[0].revision <= line.Revision; saved = saved[1:] {
			if saved[0].do == scenario.SetCap {
				want = saved[0].watts
			}
		}
		if line.Cap == want {
			continue
		}
		if i := slices.IndexFunc(unknown, func(c *change) bool { return c.watts == line.Cap && c.sent <= line.TimeUS+a.slack }); i >= 0 {
			unknown[i].revision = line.Revision
			shown, unknown = append(shown, unknown[i]), slices.Delete(unknown, i, i+1)
		} else {
			a.breakAt(CapChange, line.TimeUS, "the ledger", "revision %d has a cap of %v, but the last one saved is %v", line.Revision, line.Cap, want)
		}
		want = line.Cap
	}
	return shown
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
	a.caps = []*change{{do: scenario.SetCap, watts: a.machine.Cap, sent: dawn, applied: dawn, done: dawn}}
	for _, c := range a.saved {
		if c.do == scenario.SetCap {
			a.caps = append(a.caps, c)
		}
	}
}

// firstFrom returns the index of the first revision that is not before revision.
func (h *history) firstFrom(revision uint64) int {
	return sort.Search(len(h.revisions), func(i int) bool { return h.revisions[i].Revision >= revision })
}

// describe names a request in a violation.
func (a *auditor) describe(c *change) string {
	switch c.do {
	case scenario.SetCap:
		return fmt.Sprintf("set_cap %v", c.watts)
	case scenario.SetFloor:
		return fmt.Sprintf("set_floor %v on %.60s", c.watts, a.machine.Hostlist(c.nodes))
	default:
		return fmt.Sprintf("move of %.60s to %s", a.machine.Hostlist(c.nodes), c.enclave)
	}
}
