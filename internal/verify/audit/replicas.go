package audit

import (
	"cmp"
	"fmt"
	"slices"

	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

// checkReplicas follows each replica's own lines. The merged ledger keeps one line of each
// revision, so it hides a replica that goes back, or that misses a limit which another shows.
func (a *auditor) checkReplicas() {
	lines := slices.DeleteFunc(slices.Clone(a.Ledger), func(line record.Ledger) bool { return line.Root == 0 })
	slices.SortStableFunc(lines, func(x, y record.Ledger) int { return cmp.Or(x.Root-y.Root, cmp.Compare(x.TimeUS, y.TimeUS)) })
	limitSetAt := map[uint64]*change{}
	for _, c := range a.saved {
		if c.do == scenario.SetLimit && c.setsLimit() && c.watts != a.limits[c.circuit].after(c.position-1) {
			limitSetAt[c.revision] = c
		}
	}
	for i := 1; i < len(lines); i++ {
		before, line := &lines[i-1], &lines[i]
		if before.Root != line.Root {
			continue
		}
		if line.Revision < before.Revision && !a.wasKilled(line.Root, interval{before.TimeUS - a.clockError, line.TimeUS + a.clockError + 1}) {
			a.violatedAt(CapChange, line.TimeUS, ledgerOf(line.Root), "goes back from revision %d to %d with no restart", before.Revision, line.Revision)
		}
		// A replica that skips to a revision may leave out the limits.
		if c := limitSetAt[line.Revision]; c != nil && line.Revision == before.Revision+1 {
			if _, shown := line.Limits[c.circuitName]; !shown {
				a.violatedAt(CapChange, line.TimeUS, ledgerOf(line.Root), "revision %d does not show %s", line.Revision, a.describe(c))
			}
		}
	}
}

func ledgerOf(root int) string { return fmt.Sprintf("the ledger of root:%d", root) }

// wasKilled reports whether a root was dead at some point of a time.
func (a *auditor) wasKilled(root int, during interval) bool {
	return slices.ContainsFunc(a.faults, func(f fault) bool {
		return f.do == scenario.Kill && root < len(f.target.roots) && f.target.roots[root] && !f.within(during).empty()
	})
}
