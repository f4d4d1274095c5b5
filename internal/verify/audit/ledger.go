package audit

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sort"

	"wattlease/internal/base/power"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// readRevisions keeps the earliest line of each revision. Every replica writes
// one, and a restarted replica may write it again.
func (a *auditor) readRevisions() {
	lines := slices.Clone(a.Ledger)
	slices.SortStableFunc(lines, func(x, y record.Ledger) int {
		return cmp.Or(cmp.Compare(x.Revision, y.Revision), cmp.Compare(x.TimeUS, y.TimeUS))
	})
	for _, line := range lines {
		last := len(a.revisions) - 1
		switch {
		case last < 0 || a.revisions[last].Revision != line.Revision:
			a.revisions = append(a.revisions, line)
		case !sameLine(a.revisions[last], line):
			a.violatedAt(CapChange, line.TimeUS, "the ledger", "two lines of revision %d differ, so a saved change was overwritten", line.Revision)
		case len(line.Limits) > len(a.revisions[last].Limits):
			a.revisions[last].Limits = line.Limits
		}
	}
	for i := len(a.revisions) - 2; i >= 0; i-- { // applying a revision implies those before it
		a.revisions[i].TimeUS = min(a.revisions[i].TimeUS, a.revisions[i+1].TimeUS)
	}
}

// sameLine lets one line give limits that the other leaves out, since a replica that
// skips to a revision may give all of them, or none.
func sameLine(x, y record.Ledger) bool {
	for name, limit := range x.Limits {
		if other, given := y.Limits[name]; given && other != limit {
			return false
		}
	}
	// Equal lines read from files share one map, which spares comparing it.
	shared := reflect.ValueOf(x.Held).Pointer() == reflect.ValueOf(y.Held).Pointer()
	sameHeld := shared || maps.Equal(x.Held, y.Held)
	return x.Cap == y.Cap && ceilingOf(&x) == ceilingOf(&y) && x.Floors == y.Floors && sameHeld
}

// firstFrom returns the index of the first revision that is not before revision.
func (h *history) firstFrom(revision uint64) int {
	return sort.Search(len(h.revisions), func(i int) bool { return h.revisions[i].Revision >= revision })
}

// ledgerSignal follows one figure through the revisions.
func (a *auditor) ledgerSignal(before power.Watts, figure func(*record.Ledger) power.Watts) signal {
	s := signal{{longAgo, before}}
	for i := range a.revisions {
		now := figure(&a.revisions[i])
		s.add(a.revisions[i].TimeUS, now-before)
		before = now
	}
	return s
}

// followLimits checks that the ledger always shows the cap and the limits that were last
// saved, and returns the unknown requests that it turns out to show. A line gives a circuit's
// limit only if its change sets that, so the last one given stands.
func (a *auditor) followLimits(unknown []*change) (landed []*change) {
	slices.SortFunc(unknown, bySent)
	want, shown, saved := a.firstLimits(), a.firstLimits(), a.saved
	for i := range a.revisions {
		line := &a.revisions[i]
		touched := a.show(line, shown)
		for ; len(saved) > 0 && saved[0].revision <= line.Revision; saved = saved[1:] {
			if c := saved[0]; c.setsLimit() {
				want[c.circuit], touched = c.watts, append(touched, c.circuit)
			}
		}
		for _, circuit := range touched {
			if shown[circuit] == want[circuit] {
				continue
			}
			explains := func(c *change) bool {
				return c.circuit == circuit && c.watts == shown[circuit] && c.sent <= line.TimeUS+a.clockError
			}
			if k := slices.IndexFunc(unknown, explains); k >= 0 {
				unknown[k].revision = line.Revision
				landed, unknown = append(landed, unknown[k]), slices.Delete(unknown, k, k+1)
			} else {
				a.violatedAt(CapChange, line.TimeUS, "the ledger", "revision %d gives %s a %s of %v, but the last one saved is %v",
					line.Revision, a.limits[circuit].where, a.limits[circuit].noun, shown[circuit], want[circuit])
			}
			want[circuit] = shown[circuit]
		}
	}
	return landed
}

// show copies a line's cap and limits into shown, and returns their circuits.
func (a *auditor) show(line *record.Ledger, shown []power.Watts) []int {
	shown[scenario.WholeMachine] = line.Cap
	circuits := []int{scenario.WholeMachine}
	for _, name := range slices.Sorted(maps.Keys(line.Limits)) {
		if circuit, known := a.circuitNumbers[name]; known {
			shown[circuit], circuits = line.Limits[name], append(circuits, circuit)
		}
	}
	return circuits
}
