package audit

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"wattlease/internal/base/text"
)

// How many lines of each kind are printed.
const (
	violationsShown = 5
	jobsShown       = 10
)

// Print writes the report for a terminal.
func (r *Report) Print(w io.Writer) {
	for _, key := range r.Keys() {
		p := r.Promises[key]
		verdict := "held"
		switch {
		case p.Unjudged:
			verdict = fmt.Sprintf("NOT JUDGED (%d)", p.Count)
		case !p.OK:
			verdict = fmt.Sprintf("BROKEN (%d)", p.Count)
		case !r.Judged():
			verdict = "held as far as the record shows"
		}
		fmt.Fprintf(w, "%-16s %s\n", key, verdict)
		printSome(w, "", p.Violations)
		printSome(w, "within the clock error: ", p.WithinClockError)
	}
	for _, sign := range r.Incomplete[:min(len(r.Incomplete), violationsShown)] {
		fmt.Fprintf(w, "%-16s %s\n", "CUT OFF", sign)
	}
	for _, doubt := range r.Doubts[:min(len(r.Doubts), violationsShown)] {
		fmt.Fprintf(w, "%-16s %s\n", "IN DOUBT", doubt)
	}
	for _, request := range r.Unexpected[:min(len(r.Unexpected), violationsShown)] {
		fmt.Fprintf(w, "%-16s %s\n", "UNEXPECTED", request.What)
	}
	fmt.Fprintln(w)
	r.Scores.print(w)
}

// print writes each score on a line that begins with its key.
func (s *Scores) print(w io.Writer) {
	line := func(key, format string, value any) { fmt.Fprintf(w, "%-16s "+format+"\n", key, value) }
	line("misplaced_pct", "%.2f", s.MisplacedPct)
	line("work_lost_pct", "%.2f", s.WorkLostPct)
	line("stranded_pct", "%.2f", s.StrandedPct)
	line("withheld_pct", "%.2f", s.WithheldPct)
	line("owed_pct", "%.2f", s.OwedPct)
	line("owed_job_pct", "%.2f", s.OwedJobPct)
	line("reuse_ms", "%v", s.ReuseMS)
	line("start_ms", "%v", s.StartMS)
	line("lower_ms", "%v", s.LowerMS)
	line("limit_ms", "%v", s.LimitMS)
	line("floor_drops", "%d", s.FloorDrops)
	line("spread_w", "%.0f", s.SpreadW)
	line("changes_per_s", "%.0f", s.ChangesPerS)
	line("worn_nodes", "%d", s.WornNodes)
	if s.MeterScores != nil {
		line("margin_pct", "%.2f", s.MarginPct)
		line("feed_use_pct", "%.2f", s.FeedUsePct)
		line("feed_peak_pct", "%.2f", s.PeakPct)
	}
}

func printSome(w io.Writer, prefix string, list []Violation) {
	for _, v := range list[:min(len(list), violationsShown)] {
		fmt.Fprintf(w, "  %s%s\n", prefix, text.Printable(v.String()))
	}
}

func (w Waits) String() string {
	if w.N == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %.0f, p99 %.0f, max %.0f (n = %d)", w.P50, w.P99, w.Max, w.N)
}

// PrintBreakdown shows which jobs and which seconds misplaced_pct comes from,
// each in points of that score.
func (a *Analysis) PrintBreakdown(w io.Writer) {
	idealJ := 0.0
	for _, s := range a.Series {
		idealJ += float64(s.Ideal) * SamplePeriod.Seconds()
	}
	points := 100 / max(idealJ, 1)
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\njob\tpoints\tof its own ideal\tthrottled\tspread")
	jobs := slices.SortedStableFunc(slices.Values(a.Jobs), func(x, y JobScore) int { return cmp.Compare(y.MisplacedJ, x.MisplacedJ) })
	for _, job := range jobs[:min(len(jobs), jobsShown)] {
		fmt.Fprintf(table, "%s\t%.3f\t%.2f%%\t%v\t%.0fW\n", text.Printable(job.ID), job.MisplacedJ*points, 100*job.MisplacedJ/max(job.IdealJ, 1), job.Throttled, job.SpreadW)
	}
	fmt.Fprintln(table, "\nsecond\tpoints\tstranded")
	for second := range slices.Chunk(a.Series, samplesPerSecond) {
		var misplaced, stranded float64
		for _, s := range second {
			misplaced, stranded = misplaced+float64(s.Misplaced), stranded+float64(s.Shortfall())
		}
		scale := SamplePeriod.Seconds() * points
		fmt.Fprintf(table, "%.0f\t%.3f\t%.3f\n", second[0].At.Seconds(), misplaced*scale, stranded*scale)
	}
	table.Flush()
}
