package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"regexp"
	"time"

	"wattlease/internal/base/text"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/client"
)

type jobEndedCmd struct {
	tabular
	period
	Name      string `help:"Only jobs with this in their names, in either case."`
	User      string `help:"Only this user's."`
	Account   string `help:"Only this account's."`
	Partition string `help:"Only this partition's."`
}

func (cmd *jobEndedCmd) Run(ctx context.Context) error {
	if cmd.CSV {
		cmd.Limit = cmp.Or(cmd.Limit, new(math.MaxInt))
	}
	since, until, left, err := cmd.parse(math.MaxInt)
	if err != nil {
		return Report(err, cmd.JSON)
	}
	q := api.EndedQuery{Name: cmd.Name, User: cmd.User, Account: cmd.Account, Partition: cmd.Partition, Since: since, Until: until}
	return cmd.run(func(c *client.Client) error {
		list := api.EndedJobs{Jobs: []api.JobRun{}}
		for more := true; more; {
			q.Limit, q.After = min(left, api.MaxEnded), list.Next
			page, err := c.Ended(ctx, q)
			if err == nil && cmd.CSV { // page by page, since a month has hundreds of megabytes
				err = writeEndedCSV(page.Jobs, q.After == "")
				list.Jobs = nil
			}
			if err != nil {
				return err
			}
			left -= len(page.Jobs)
			page.Jobs = append(list.Jobs, page.Jobs...)
			list, more = page, left > 0 && page.Next != ""
		}
		defer noteMissing(list)
		if cmd.CSV {
			return nil
		}
		return show(&cmd.common, list, printEnded)
	})
}

// noteMissing says which jobs a list leaves out.
func noteMissing(list api.EndedJobs) {
	if list.Next != "" {
		notef("note: more jobs ended before these; see --since and --limit")
	}
	if list.Oldest != "" {
		notef("note: of the jobs that ended before %s, in UTC, only the sums of `wattlease usage` are kept", list.Oldest)
	}
	noteLost(list.Lost)
}

func printEnded(p printer, list api.EndedJobs) {
	if len(list.Jobs) == 0 {
		p.linef("no such job has ended; `wattlease job list` shows those that run")
		return
	}
	p.row("JOB", "USER", "ACCOUNT", "NODES", "ENDED", "RAN", "ENERGY", "THROTTLED", "NAME")
	for _, j := range list.Jobs {
		ended, measured := stamp(j.Ended), energy(j.EnergyJ)
		if j.EndGuessed {
			ended = "after " + ended
		}
		if j.EnergyJ != nil && j.GapS > 0 {
			measured = ">=" + measured
		}
		p.row(j.ID, orDash(j.User), orDash(j.Account), j.Nodes, ended, api.Seconds(j.Ended.Sub(j.Started).Seconds()), measured, share(j.ThrottledS, j.MeasuredS), orDash(j.Name))
	}
}

func writeEndedCSV(jobs []api.JobRun, withHeader bool) error {
	out := bufio.NewWriter(os.Stdout)
	if withHeader {
		fmt.Fprintln(out, "job,name,user,account,partition,qos,priority,nodes,started_utc,ended_utc,end_guessed,energy_j,mean_draw_w,peak_draw_w,throttled_s,withheld_j,gap_s,would_withhold_j")
	}
	for _, j := range jobs {
		fmt.Fprintf(out, "%s,%s,%s,%s,%s,%s,%s,%d,%s,%s,%t,%s,%s,%s,%.3f,%s,%.3f,%d\n",
			idCell(j.ID), text.Cell(j.Name), text.Cell(j.User), text.Cell(j.Account), text.Cell(j.Partition), text.Cell(j.QOS), j.Priority, j.Nodes,
			j.Started.Format(time.DateTime), j.Ended.Format(time.DateTime), j.EndGuessed,
			orEmpty(j.EnergyJ), orEmpty(j.MeanDrawW), orEmpty(j.PeakDrawW), j.ThrottledS, orEmpty(j.WithheldJ), j.GapS, j.WouldWithholdJ)
	}
	return out.Flush()
}

// slurmID matches the ids that a spreadsheet shows as they are, so that the file can be joined with sacct's.
var slurmID = regexp.MustCompile(`^[1-9]\d{0,9}([_+]\d+)?$`)

func idCell(id string) string {
	if slurmID.MatchString(id) {
		return id
	}
	return text.Cell(id)
}
