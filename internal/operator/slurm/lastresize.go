package slurm

import (
	"context"
	"regexp"
	"slices"
	"time"

	"wattlease/internal/base/hostlist"
	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

var resizeTime = regexp.MustCompile(`^ +ResizeTime=(\S+)`)

// sendResizes is for when there is no accounting. It dates the resizes by which a list has just taken nodes from running jobs, as slurmctld keeps each job's last.
func (d *dater) sendResizes(ctx context.Context, last Reconciled) error {
	asking, cancel := context.WithTimeout(ctx, commandDeadline)
	defer cancel()
	for _, j := range last.queue {
		before := last.known[j.id()]
		if before == nil || j.phase != running || j.requeuedSince(before) || j.wasSuspended(last.asked) || !lacksAny(j.nodes, before.Members) {
			continue
		}
		at := readDate(asking, j.number, resizeTime)
		if listedInTime := last.asked.Sub(at) < 2*time.Second; listedInTime || at.Before(j.start) || j.start.IsZero() {
			continue
		}
		larger := api.DatedRun{JobNotice: j.notice(d.priorities), Started: d.date(j.start.Unix()), Ended: d.date(at.Unix())}
		smaller := api.DatedRun{JobNotice: larger.JobNotice, Started: larger.Ended}
		larger.Nodes = before.Members
		if err := scheduler.SendRuns(ctx, d.roots, runList{larger, smaller}, d.period(at.Unix(), time.Now().Unix()), ""); err != nil {
			return err
		}
	}
	return nil
}

// lacksAny reports whether one hostlist leaves out any node of another.
func lacksAny(list, other string) bool {
	if list == other {
		return false
	}
	has, _ := hostlist.Expand(list) // the roots have read both
	wanted, _ := hostlist.Expand(other)
	slices.Sort(has)
	return slices.ContainsFunc(wanted, func(name string) bool {
		_, found := slices.BinarySearch(has, name)
		return !found
	})
}
