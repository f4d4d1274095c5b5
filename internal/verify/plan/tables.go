package plan

import (
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"wattlease/internal/base/text"
)

const hour, joulesPerKWh = 3600, 3.6e6

// table is text, for a terminal or a page. Its first row is the header.
type table struct {
	Title string
	Rows  [][]string
}

func (p *Plan) tables() []table {
	summary := table{"Over " + duration(p.Period()), [][]string{{"nodes", "cap", "work done", "node-hours", "hours capped", "energy withheld", "slowdown", "mean wait"}}}
	sizes, ranks := table{Title: "Slowdown and mean wait, by size"}, table{Title: "Slowdown and mean wait, by priority"}
	for _, r := range p.Results {
		summary.Rows = append(summary.Rows, append(r.setting(),
			fmt.Sprintf("%.1f%%", r.WorkPct()), rounded(r.WorkS/hour), fmt.Sprintf("%s (%.0f%%)", rounded(r.CappedS/hour), 100*r.CappedS/p.Period()),
			fmt.Sprintf("%s (%.1f%%)", energy(r.WithheldJ), r.WithheldPct()), slowdown(r.All), r.wait(r.All)))
		bySize, byPriority := r.groups()
		sizes.addGroups(r, bySize)
		ranks.addGroups(r, byPriority)
	}
	hasOneGroup := func(t table) bool { return len(t.Rows[0]) == 3 } // and so repeats the summary
	return slices.DeleteFunc([]table{summary, sizes, ranks}, hasOneGroup)
}

func (t *table) addGroups(r *Result, groups []group) {
	header, row := []string{"nodes", "cap"}, r.setting()
	for _, g := range groups {
		header, row = append(header, g.name), append(row, slowdown(g.Tally)+", "+r.wait(g.Tally))
	}
	if t.Rows == nil {
		t.Rows = [][]string{header}
	}
	t.Rows = append(t.Rows, row)
}

func (r *Result) setting() []string {
	if !r.Capped() {
		return []string{strconv.Itoa(r.Nodes), "none"}
	}
	return []string{strconv.Itoa(r.Nodes), r.Cap.String()}
}

func slowdown(t Tally) string {
	if t.DoneS == 0 {
		return "no progress"
	}
	return fmt.Sprintf("+%.1f%%", t.SlowdownPct())
}

func (r *Result) wait(t Tally) string {
	if r.Unfinished > 0 {
		return "at least " + duration(t.MeanWaitS())
	}
	return duration(t.MeanWaitS())
}

// rounded gives three digits, or all those before the point.
func rounded(x float64) string {
	if x < 0.001 || x >= 100 {
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%.3g", x)
}

func duration(seconds float64) string {
	switch {
	case seconds >= 72*hour:
		return rounded(seconds/(24*hour)) + " days"
	case seconds >= hour:
		return rounded(seconds/hour) + " h"
	case seconds >= 100:
		return rounded(seconds/60) + " min"
	}
	return rounded(seconds) + " s"
}

func energy(joules float64) string {
	if joules >= 1000*joulesPerKWh {
		return rounded(joules/joulesPerKWh/1000) + " MWh"
	}
	return rounded(joules/joulesPerKWh) + " kWh"
}

// Assumptions says what the model takes for granted, and what it has read.
func (p *Plan) Assumptions() []string {
	q := p.Queue
	sizes := fmt.Sprintf("the %d jobs keep the sizes that they had on %d nodes (--scale-to resizes them)", len(q.Jobs), q.Nodes)
	if p.ScaleTo != q.Nodes {
		sizes = fmt.Sprintf("the %d jobs are resized from a machine of %d nodes to one of %d", len(q.Jobs), q.Nodes, p.ScaleTo)
	}
	arrivals := "jobs arrive as they did, however long the queue gets (--load sends them faster)"
	if p.Load != 1 {
		arrivals = fmt.Sprintf("jobs arrive %g times as fast as they did, however long the queue gets", p.Load)
	}
	speed := fmt.Sprintf("a job's speed is ((draw - idle) / (demand - idle))^%g (--curve sets the exponent), and none is killed at its time limit", p.Curve)
	if p.Curve == 0 {
		speed = "no job is slowed by being throttled"
	} else if p.Curve == 1 && len(p.Nodes) > 1 {
		speed += ". With an exponent of 1, more nodes only add idle power once the cap binds, so measure your own codes' before you compare sizes"
	}
	all := []string{
		"work done is the node-hours of the log's jobs that are done in that time, beside those of the same machine with no cap",
		sizes + "; more nodes give more room, and a job that does not fit runs longer on the whole machine", arrivals,
		"jobs start in the log's order, with backfilling; the scheduler knows nothing of power, and the machine is never down",
		"the jobs in the log ran at full speed", speed,
		fmt.Sprintf("all nodes are alike, with a floor of %v; the rest of the cap is shared as in a cluster, but at once and with no circuits", q.Floor),
	}
	if slices.ContainsFunc(p.Results, func(r *Result) bool { return r.Unfinished > 0 }) {
		all = append(all, fmt.Sprintf(`where a wait is "at least", the queue had not emptied after %d times the log's length`, mostPeriods))
	}
	for _, note := range q.Notes {
		all = append(all, text.Printable(note))
	}
	return all
}

// Print writes the tables.
func (p *Plan) Print(out io.Writer) error {
	columns := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, t := range p.tables() {
		fmt.Fprintf(columns, "%s:\n%s\n", t.Title, strings.ToUpper(strings.Join(t.Rows[0], "\t")))
		for _, row := range t.Rows[1:] {
			fmt.Fprintln(columns, strings.Join(row, "\t"))
		}
		fmt.Fprintln(columns)
	}
	return columns.Flush()
}

// WriteCSV writes a row for all the jobs of each result, and then one for each size and priority. Only the first has the machine's figures.
func (p *Plan) WriteCSV(out io.Writer) error {
	number := func(x float64) string { return strconv.FormatFloat(x, 'f', 4, 64) }
	rows := [][]string{{"nodes", "cap_w", "group", "jobs", "slowdown_pct", "mean_wait_h", "work_pct", "work_node_h", "capped_h", "withheld_kwh", "withheld_pct", "unfinished_jobs"}}
	for _, r := range p.Results {
		limit := ""
		if r.Capped() {
			limit = strconv.FormatInt(int64(r.Cap), 10)
		}
		machine := []string{number(r.WorkPct()), number(r.WorkS / hour), number(r.CappedS / hour), number(r.WithheldJ / joulesPerKWh), number(r.WithheldPct()), strconv.Itoa(r.Unfinished)}
		bySize, byPriority := r.groups()
		for _, g := range slices.Concat([]group{{"all", r.All}}, bySize, byPriority) {
			rows = append(rows, append([]string{strconv.Itoa(r.Nodes), limit, g.name, strconv.Itoa(g.Jobs), number(g.SlowdownPct()), number(g.MeanWaitS() / hour)}, machine...))
			clear(machine)
		}
	}
	return csv.NewWriter(out).WriteAll(rows)
}
