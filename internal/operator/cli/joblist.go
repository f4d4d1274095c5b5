package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"regexp"
	"sync"
	"time"

	"wattlease/internal/base/calendar"
	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type jobListCmd struct {
	tabular
	Since   string `aliases:"from" placeholder:"TIME" help:"Find the jobs that ran after this: 12h, 7d, 'yesterday 22:00' or 2026-12-01."`
	Until   string `aliases:"to" placeholder:"TIME" help:"Find those that started before this, or by the end of this day."`
	Name    string `placeholder:"TEXT" help:"Find those whose names have this text. A job with no name goes by its id."`
	User    string `placeholder:"NAME" help:"Find this user's."`
	Account string `placeholder:"NAME" help:"Find this account's."`
	Nodes   string `placeholder:"HOSTLIST" help:"Find those that had any of these nodes, or any node of these circuits."`
	Limit   *int   `placeholder:"N" help:"Find at most this many runs: 100, or all with --csv."`
}

// Help is called by kong.
func (*jobListCmd) Help() string {
	return "With --csv or any flag that finds jobs, it lists ended jobs of the last 35 days too, with one row for each run and the newest first."
}

func (cmd *jobListCmd) Run(ctx context.Context) error {
	if cmp.Or(cmd.Since, cmd.Until, cmd.Name, cmd.User, cmd.Account, cmd.Nodes) == "" && cmd.Limit == nil && !cmd.CSV {
		return query(ctx, &cmd.common, (*client.Client).Jobs, printRunning)
	}
	q, err := cmd.query()
	if err != nil {
		return Report(err, cmd.JSON)
	}
	return cmd.run(func(c *client.Client) error {
		if cmd.CSV {
			return writeRunsCSV(ctx, c, q)
		}
		runs := []api.JobRun{}
		found, err := findRuns(ctx, c, q, func(page []api.JobRun) { runs = append(runs, page...) })
		if err != nil {
			return err
		}
		if found.Runs = runs; len(runs) == 0 && q.Nodes != "" {
			if _, err := c.Nodes(ctx, q.Nodes, api.NodeOff); err != nil && classify(err).Code != exitDenied { // a misspelt name is no error, since a removed node has had jobs too
				notef("note: %v", err)
			}
		}
		defer noteFound(found)
		return show(&cmd.common, found, printRuns)
	})
}

func (cmd *jobListCmd) query() (q api.RunQuery, err error) {
	q = api.RunQuery{Name: cmd.Name, User: cmd.User, Account: cmd.Account, Nodes: cmd.Nodes, Limit: 100}
	if cmd.Limit != nil {
		q.Limit = *cmd.Limit
	} else if cmd.CSV {
		q.Limit = math.MaxInt
	}
	if q.Limit < 1 {
		return q, errors.New("--limit must be 1 or more")
	}
	q.Since, q.Until, err = calendar.ParsePeriod(cmd.Since, cmd.Until, time.Now())
	return q, err
}

// findRuns fetches as many pages as the query's limit takes. It returns the last, with the unsure runs of all.
func findRuns(ctx context.Context, c *client.Client, q api.RunQuery, visit func([]api.JobRun)) (api.FoundRuns, error) {
	var visiting sync.WaitGroup // while the next page is fetched
	defer visiting.Wait()
	for left, unsure := q.Limit, 0; ; {
		q.Limit = min(left, api.MaxFound)
		page, err := c.FindRuns(ctx, q)
		page.Unsure += unsure
		visiting.Wait()
		visiting.Go(func() { visit(page.Runs) })
		if left -= len(page.Runs); err != nil || page.Next == "" || left == 0 {
			return page, err
		}
		q.After, unsure = page.Next, page.Unsure
	}
}

func noteFound(found api.FoundRuns) {
	if found.Next != "" {
		notef("note: there are more; narrow the search, or raise --limit")
	}
	if found.Unsure > 0 {
		notef("note: %s may not have had those nodes, since a record names only so many scattered ones", text.Count(found.Unsure, "run", "runs"))
	}
	if !found.KeptSince.IsZero() {
		notef("note: of the jobs that ended before %s, only the totals of `wattlease usage` are kept", stamp(found.KeptSince))
	}
	noteLost(found.Lost)
}

func printRunning(p printer, jobs api.Jobs) {
	p.row("JOB", "PRIORITY", "NODES", "THROTTLED", "SETTING", "DRAW", "STARTED", "MEMBERS", "NAME")
	for _, j := range jobs.Jobs {
		if j.Pinned {
			j.Priority += " (pinned)"
		}
		if j.JobRange != (api.JobRange{}) {
			j.Priority += ", " + j.Range().String()
		}
		p.row(j.ID, j.Priority, j.Nodes, j.Throttled, about(j.SettingW), drawOf(j.Usage), stamp(j.Started), brief(j.Members), orDash(j.Name))
	}
}

func printRuns(p printer, found api.FoundRuns) {
	if len(found.Runs) == 0 {
		p.linef("no job fits")
		return
	}
	p.row("JOB", "USER", "ACCOUNT", "STARTED", "ENDED", "NODES", "ENERGY", "SEEN-THROTTLED", "UNMEASURED", "MEMBERS", "NAME")
	for _, r := range found.Runs {
		ended, lasted := stamp(r.Ended), r.MeasuredS+r.GapS
		if r.Running {
			ended = "running"
		}
		p.row(r.ID, orDash(r.User), orDash(r.Account), stamp(r.Started), ended, r.Nodes, energy(r.EnergyJ),
			share(r.ThrottledS, lasted), share(r.GapS, lasted), brief(r.Members), orDash(r.Name))
	}
}

func writeRunsCSV(ctx context.Context, c *client.Client, q api.RunQuery) error {
	out := bufio.NewWriter(os.Stdout)
	fmt.Fprintln(out, "job,name,user,account,partition,qos,priority,started,ended,nodes,members,energy_j,mean_draw_w,peak_draw_w,throttled_s,gap_s,unwitnessed_s")
	found, err := findRuns(ctx, c, q, func(page []api.JobRun) {
		for i := range page {
			writeRunCSV(out, &page[i])
		}
	})
	if err != nil {
		return err
	}
	defer noteFound(found)
	return out.Flush()
}

func writeRunCSV(out io.Writer, r *api.JobRun) {
	cell := func(name string) string {
		if name == "" {
			return ""
		}
		return text.Cell(name)
	}
	id := r.ID
	if !plainID.MatchString(id) {
		id = cell(id)
	}
	fmt.Fprintf(out, "%s,%s,%s,%s,%s,%s,%s,%s,%s,%d,%s,%s,%s,%s,%.3f,%.3f,%.3f\n", id, cell(r.Name), cell(r.User), cell(r.Account), cell(r.Partition), cell(r.QOS), r.Priority,
		timeCell(r.Started), timeCell(r.Ended), r.Nodes, cell(r.Members), numberCell(r.EnergyJ), numberCell(r.MeanDrawW), numberCell(r.PeakDrawW), r.ThrottledS, r.GapS, r.UnwitnessedS)
}

// plainID matches Slurm's ids, which a spreadsheet shows as they are. They get no apostrophe, so that they can be joined with sacct's.
var plainID = regexp.MustCompile(`^[1-9][0-9]{0,9}([_+][0-9]+)?$`)
