// Command baselines scores models of other power controllers on a scenario, with
// the auditor that scores wattlease. It is not part of a release.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"wattlease/internal/verify/audit"
	"wattlease/internal/verify/baseline"
	"wattlease/internal/verify/record"
	"wattlease/internal/verify/scenario"
)

func main() {
	var args struct {
		Path         string `arg:"" type:"path" help:"A scenario, or the directory of a run's record to show that run too."`
		NoPriorities bool   `help:"Make every job of the scenario normal."`
	}
	command := kong.Parse(&args, kong.Description("Scores models of other power controllers, each at its best tuning."))
	command.FatalIfErrorf(compare(args.Path, args.NoPriorities))
}

func compare(path string, noPriorities bool) error {
	s, rec, run, err := load(path)
	if err != nil {
		return err
	}
	if noPriorities && run != nil {
		return errors.New("that run had its priorities; give a scenario, or leave out --no-priorities")
	} else if noPriorities {
		s = baseline.WithoutPriorities(s)
	}
	results := make([]baseline.Result, len(baseline.Controllers))
	var all errgroup.Group
	for i, c := range baseline.Controllers {
		if rec != nil {
			c = c.Under(rec)
		}
		all.Go(func() (err error) {
			results[i], err = c.Best(s)
			return err
		})
	}
	if err := all.Wait(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "controller\tmisplaced_pct\twork_lost_pct\tstranded_pct\treuse_ms max\tstart_ms p99\tchanges_per_s\t")
	for i, c := range baseline.Controllers {
		note := "model"
		if c.Poll > 0 {
			note += fmt.Sprintf(", best with %+v", results[i].Tuning)
		}
		printRow(table, c.Name, results[i].Scores, note)
	}
	if run != nil {
		note := "real run"
		if err := run.Err(); err != nil {
			note += ": " + err.Error()
		}
		printRow(table, "wattlease", run.Scores, note)
	}
	return table.Flush()
}

// load returns no record and no report for a scenario that comes alone.
func load(path string) (*scenario.Scenario, *record.Record, *audit.Report, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		s, err := scenario.Load(path)
		return s, nil, nil, err
	}
	r, err := record.Read(path)
	if err != nil {
		return nil, nil, nil, err
	}
	report, err := audit.Judge(r)
	return r.Scenario, r, report, err
}

func printRow(w io.Writer, name string, s audit.Scores, note string) {
	fmt.Fprintf(w, "%s\t%.2f\t%.2f\t%.2f\t%.0f\t%.0f\t%.0f\t%s\n", name, s.MisplacedPct, s.WorkLostPct, s.StrandedPct, s.ReuseMS.Max, s.StartMS.P99, s.ChangesPerS, note)
}
