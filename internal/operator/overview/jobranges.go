package overview

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"wattlease/internal/base/clock"
	"wattlease/internal/base/datasheet"
	"wattlease/internal/base/power"
	"wattlease/internal/operator/warning"
	"wattlease/internal/protocol/water"
	"wattlease/internal/root"
	"wattlease/internal/root/seating"
	"wattlease/internal/root/state"
)

// rangeOf takes nil for no job.
func rangeOf(j *state.Job) (r power.JobRange) {
	if j != nil {
		r = j.Range
	}
	return r
}

// describeRange begins with a comma, unless it is empty.
func describeRange(r power.JobRange) string {
	if r == (power.JobRange{}) {
		return ""
	}
	return fmt.Sprintf(", with %v", r)
}

func describeNewRange(c state.RangeChange) string {
	var ends []string
	for i, end := range []*power.Watts{c.Min, c.Max} {
		if noun := []string{"minimum", "maximum"}[i]; end != nil && *end == 0 {
			ends = append(ends, "no "+noun)
		} else if end != nil {
			ends = append(ends, fmt.Sprintf("a %s of %v a node", noun, *end))
		}
	}
	return strings.Join(ends, " and ")
}

// captureShortage looks at the jobs only if the level under some limit is so low that it may not cover their minimums.
func captureShortage(now clock.Time, r *root.Root, machine water.Level, holds root.SilentHolds, withheld power.Watts) *state.Shortage {
	isLow := func(c *state.Circuit) bool { return r.CircuitLevel(now, c) < water.Minimums }
	if machine >= water.Minimums && !slices.ContainsFunc(r.State().Circuits, isLow) {
		return nil
	}
	return r.State().UnfitBeside(holds.Nodes, holds.Watts, withheld)
}

func (s *Summary) warnOfMinimums(w *warning.List) {
	if short := s.shortage; short != nil && !s.heldByRecovery() {
		w.Add(warning.MinimumsUnmet, "the jobs' minimums need %v above the floors, and %s leaves %v, so those jobs get less than their minimums: `wattlease job list` shows them", short.Need, short.Limit(), short.Room)
	} else if s.clash != nil {
		w.Add(warning.MinimumsUnmet, "%v, where the maximum wins: `wattlease job set` changes either", s.clash)
	}
}

func (jobs nodeJobs) commonRange() power.JobRange { return seating.CommonRange(jobs.job, jobs.sharing) }

// withMaximum returns the first of the jobs that has that maximum, which one must.
func (jobs nodeJobs) withMaximum(most power.Watts) *state.Job {
	all := jobs.all()
	return all[slices.IndexFunc(all, func(j *state.Job) bool { return j.Range.Max == most })]
}

func (m *member) atJobsMax(jobs nodeJobs) bool {
	most := jobs.commonRange().Max
	return most != 0 && most < m.limits.Max && atHighest(min(m.Setting, m.Want), datasheet.Range{Max: most})
}

// minimumsBind reports whether minimums take all the headroom of the limit that sets a level.
func (d *Detail) minimumsBind(level water.Level) bool {
	return level < water.Minimums && d.shortage != nil
}

// minimumsAmong is a sentence that names the jobs on some nodes that have a minimum, or "".
func (d *Detail) minimumsAmong(nodes group) string {
	if d.onlyOf != "" {
		return ""
	}
	jobs, taken := map[string]bool{}, power.Watts(0)
	for _, m := range nodes {
		if j := d.jobOf(m); rangeOf(j).Min > m.floor {
			jobs[j.Name], taken = true, taken+max(min(j.Range.Min, m.Setting)-m.floor, 0)
		}
	}
	if taken == 0 {
		return ""
	}
	return fmt.Sprintf(". The minimums of these jobs come first, and take %v above their floors: %s", taken.Round(), shorten(strings.Join(slices.Sorted(maps.Keys(jobs)), ", ")))
}
