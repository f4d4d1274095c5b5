package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

const (
	// longestPeriod is how many seconds one call of sacct covers, so that it answers in time after an outage too.
	longestPeriod = 3600

	// shortestMemory is the least MinJobAge, in seconds, with which a job's end outlasts one missed reconciliation.
	shortestMemory = 60
)

// dater tells the roots when jobs ran.
type dater struct {
	roots      scheduler.Roots
	priorities Priorities
	queue      map[string]queuedJob // by id: the jobs that squeue has just listed
	sharing    sharing
	users      map[string]string // their names, by those that sacct prints
	listed     time.Time         // when squeue was asked
	offset     time.Duration     // by how much the roots' clocks are ahead of this machine's
}

// DateRuns follows a reconciliation. It tells the roots of every start, end and suspension that Slurm's accounting
// has recorded since the last time. If there is no accounting, or it does not answer, it tells them of the ended jobs that squeue still lists.
func DateRuns(ctx context.Context, roots scheduler.Roots, priorities Priorities, last Reconciled) error {
	asked := time.Now()
	saved, err := roots.Accounting(ctx)
	if err != nil {
		return fmt.Errorf("no run was dated: %w", err)
	}
	d := dater{roots: roots, priorities: priorities, queue: map[string]queuedJob{}, users: map[string]string{}, sharing: last.sharing, listed: last.asked, offset: scheduler.ClockOffset(asked, saved.Now, time.Now())}
	for _, j := range last.queue {
		d.queue[j.id()] = j
	}
	if err = d.catchUp(ctx, parseBookmark(saved.Bookmark, asked.Unix())); err == nil {
		return nil
	}
	if err := cmp.Or(d.sendEnded(ctx, last.queue), d.sendResizes(ctx, last)); err != nil {
		return fmt.Errorf("no run was dated: %w", err)
	}
	if errors.Is(err, exec.ErrNotFound) || strings.Contains(err.Error(), "accounting storage is disabled") {
		return checkMemory(ctx)
	}
	return fmt.Errorf("some runs are not dated yet, and the next reconciliation tries again: %w", err)
}

// catchUp dates the runs from a bookmark to now, one period at a time, or as far as it gets within commandDeadline.
func (d *dater) catchUp(ctx context.Context, saved bookmark) error {
	now := time.Now().Unix()
	waiting := readBacklog(ctx)
	reading, cancel := context.WithTimeoutCause(ctx, commandDeadline, errTooSlow)
	defer cancel()
	whole, err := wholeUntil(reading, waiting, saved.from, now)
	if err != nil {
		return err
	}
	for mark := saved; mark.from < whole; {
		end := min(mark.from+longestPeriod, whole)
		records, err := readRecords(reading, mark, end)
		if err != nil {
			return err
		}
		records, disputed := d.credible(records, time.Now().Unix())
		d.lookUpUsers(reading, records)
		d.addShares(reading, records)
		found, searchErr := searchSuspensions(reading, records, mark.from, end, time.Now().Unix())
		until := found.datedUntil()
		if until == mark.from {
			return searchErr
		}
		next := saved.after(now, until, records)
		if disputed && waiting > 0 { // the database may yet come to agree
			next.from = saved.from
		}
		runs := d.runsOf(records, found, mark.from, until)
		if err := scheduler.SendRuns(ctx, d.roots, runs, d.period(mark.from, until), next.String()); err != nil || until < end {
			return cmp.Or(err, searchErr)
		}
		mark = bookmark{from: until, suspended: next.suspended}
	}
	if now-whole > longestLag && len(d.queue) > 0 {
		return fmt.Errorf("sdiag does not show that slurmdbd is up to date, and sacct has no end from the last %d s", now-whole)
	}
	return nil
}

// runsOf returns what credible records say of the time between two seconds.
func (d *dater) runsOf(records []record, found *suspensions, from, until int64) (runs runList) {
	for i, r := range records {
		ranThroughout := r.key.submitted < from && r.start < from && r.end == 0 && !r.everSuspended
		lacksRest := r.resized && r.end < until && !goesOn(records, i) // nothing says how long it ran after its resize
		if max(r.start, r.key.submitted) > until || ranThroughout || lacksRest {
			continue
		}
		r.user = d.userOf(r)
		run := api.DatedRun{JobNotice: r.notice(d.priorities), Started: d.date(r.start)}
		last := min(cmp.Or(r.end, until), until)
		if r.end == last && !r.resized {
			run.Ended = d.date(r.end)
		}
		for _, seconds := range found.of(r, last) {
			run.Suspended = append(run.Suspended, d.period(seconds[0], seconds[1]))
		}
		isNews := r.key.submitted > from || i > 0 && goesOn(records, i-1)
		if r.start <= r.key.submitted && r.key.submitted <= last && isNews { // after a resize, a row is submitted anew, and may keep the job's start
			runs.addResized(run, d.date(r.key.submitted))
		} else {
			runs.add(run)
		}
	}
	return runs
}

// sendEnded sends the jobs that squeue lists as ended and never suspended, in case both of their notices were lost.
func (d *dater) sendEnded(ctx context.Context, queue []queuedJob) error {
	now := time.Now()
	var runs runList
	for _, j := range queue {
		dated := !j.start.IsZero() && !j.stop.Before(j.start) && !j.stop.After(now)
		if j.phase == ended && dated && !j.completing && !j.wasSuspended(now) {
			runs.add(api.DatedRun{JobNotice: j.notice(d.priorities), Started: d.date(j.start.Unix()), Ended: d.date(j.stop.Unix())})
		}
	}
	if len(runs) == 0 {
		return nil
	}
	return scheduler.SendRuns(ctx, d.roots, runs, d.period(now.Add(-longestRun).Unix(), now.Unix()), "")
}

// date returns one of Slurm's seconds by the roots' clocks.
func (d *dater) date(second int64) time.Time {
	return scheduler.MiddleOf(time.Unix(second, 0)).Add(d.offset).UTC()
}

func (d *dater) period(from, until int64) api.Period {
	return api.Period{From: d.date(from), Until: d.date(until)}
}

// checkMemory is for a site with no accounting. It fails if squeue may forget a job before a reconciliation has seen its end.
func checkMemory(ctx context.Context) error {
	config, _ := readConfig(ctx, "MinJobAge") // if scontrol fails, there is no setting to warn of
	seconds, _ := strconv.Atoi(strings.TrimSuffix(config["MinJobAge"], " sec"))
	if seconds == 0 || seconds >= shortestMemory { // with 0, Slurm never forgets
		return nil
	}
	return fmt.Errorf("with no slurmdbd and MinJobAge=%d, a job that ends soon after a suspension may be billed for it; set MinJobAge to %d or more", seconds, shortestMemory)
}
