// Package report turns a finished run into one HTML file that needs no other file
// and no network.
package report

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	_ "embed" // the page's template and script
	"encoding/base64"
	"fmt"
	"html/template"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/google/renameio/v2"

	"wattlease/internal/base/power"
	"wattlease/internal/base/text"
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

	Policy        string
	Style         template.CSS
	UPlot, Script template.JS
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
		Record: r, Report: verdict, Keys: audit.Keys, Meanings: meanings,
		Series: columns(thin(verdict.Analysis.Series)), Events: events(r, verdict.Unexpected), Jobs: jobs(r, verdict.Analysis), Tightest: tightest(verdict.Circuits),
	}
	if err := p.inline(); err != nil {
		return "", err
	}
	t, err := template.New(File).Funcs(template.FuncMap{"printable": text.Printable}).Parse(markup)
	if err != nil {
		return "", err
	}
	var out bytes.Buffer
	if err := t.Execute(&out, p); err != nil {
		return "", err
	}
	path := filepath.Join(dir, File)
	return path, renameio.WriteFile(path, out.Bytes(), 0o644)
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

var importLine = regexp.MustCompile(`(?m)^import .*$`)

// inline fills in the scripts and styles, and a policy that allows only them. The
// modules become one, in the order of their imports, since a browser loads no
// module from a file.
func (p *page) inline() error {
	var failure error
	read := func(names ...string) (all string) {
		for _, name := range names {
			data, err := fs.ReadFile(plot.Files, name)
			all, failure = all+string(data), cmp.Or(failure, err)
		}
		return all
	}
	p.UPlot = template.JS("/*\n" + read("uplot/LICENSE") + "*/\n" + read("uplot/uPlot.iife.min.js"))
	p.Script = template.JS(importLine.ReplaceAllString(read("format.js", "plot.js")+script, ""))
	p.Style = template.CSS(read("uplot/uPlot.min.css", "theme.css") + style)
	p.Policy = fmt.Sprintf("default-src 'none'; base-uri 'none'; script-src %s %s; style-src %s", hash(p.UPlot), hash(p.Script), hash(p.Style))
	return failure
}

func hash[T ~string](content T) string {
	sum := sha256.Sum256([]byte(content))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
