// Package report turns a finished run into one HTML file that needs no other file
// and no network.
package report

import (
	"cmp"
	_ "embed" // the page's template and script
	"path/filepath"
	"slices"

	"wattlease/internal/base/power"
	"wattlease/internal/operator/web/plot"
	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/record"
)

// File is the report's name in a record's directory.
const File = "report.html"

var (
	//go:embed report.html
	markup string
	//go:embed report.js
	script string
	//go:embed report.css
	style string
)

var meanings = map[audit.Key]string{
	audit.Cap:           "Settings, bounds and leases fit the cap and each circuit at every instant",
	audit.FloorOnCutoff: "A cut-off node is at its floor within 3 s",
	audit.CapChange:     "Saved changes last, and a lowering takes at most 5 s",
	audit.OneEnclave:    "A node draws from one enclave at a time",
	audit.Reuse:         "Freed watts reach waiting nodes within 10 s",
	audit.Feed:          "No second's mean at the meter is above the cap",
}

// page is what the template shows.
type page struct {
	*record.Record
	*audit.Report
	Keys     []audit.Key
	Meanings map[audit.Key]string
	Series   [][]float64
	Events   []event
	Jobs     []job
	Tightest []audit.CircuitMargin

	plot.Inlined
}

// job is one job's energy, in kilowatt-hours.
type job struct {
	audit.JobScore
	Nodes                      int
	Priority                   power.Priority
	Start, End                 float64 // seconds
	Drawn, Ideal, Short, Share float64 // Share is Short in percent of Ideal
	WorkLost                   float64 // in percent of its due work
}

// Write saves the report of a judged record in dir, and returns its path.
func Write(dir string, r *record.Record, verdict *audit.Report) (string, error) {
	p := page{
		Record: r, Report: verdict, Keys: verdict.Keys(), Meanings: meanings,
		Series: columns(thin(verdict.Analysis.Series)), Events: events(r, verdict.Unexpected), Jobs: jobs(r, verdict.Analysis), Tightest: tightest(verdict.Circuits),
		Inlined: plot.Inline(script, style),
	}
	path := filepath.Join(dir, File)
	return path, plot.WritePage(path, markup, p)
}

// jobs lists the jobs, the one that went shortest first.
func jobs(r *record.Record, analysis *audit.Analysis) []job {
	const joulesPerKWh = 3.6e6
	list := make([]job, len(analysis.Jobs))
	for i, score := range analysis.Jobs {
		planned := &r.Scenario.Jobs[i]
		list[i] = job{
			JobScore: score, Nodes: len(planned.Nodes), Priority: planned.Class(),
			Start: planned.Start.Seconds(), End: min(planned.End, r.Scenario.Duration).Seconds(),
			Drawn: score.DrawJ / joulesPerKWh, Ideal: score.IdealJ / joulesPerKWh, Short: score.MisplacedJ / joulesPerKWh,
			Share: 100 * score.MisplacedJ / max(score.IdealJ, 1), WorkLost: audit.WorkLostPct(analysis.Jobs[i : i+1]),
		}
	}
	slices.SortStableFunc(list, func(a, b job) int { return cmp.Compare(b.Short, a.Short) })
	return list
}

// circuitsShown bounds the size of the report of a machine with thousands of circuits.
const circuitsShown = 200

// tightest lists the circuits that came nearest to their limits, or furthest over them.
func tightest(circuits []audit.CircuitMargin) []audit.CircuitMargin {
	sorted := slices.SortedStableFunc(slices.Values(circuits), func(a, b audit.CircuitMargin) int { return cmp.Compare(a.Least, b.Least) })
	return sorted[:min(len(sorted), circuitsShown)]
}
