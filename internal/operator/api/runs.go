package api

import (
	"errors"
	"fmt"
	"time"

	"wattlease/internal/base/hostlist"
)

// The most that one DateRuns may hold.
const (
	MaxDatedRuns   = 1000
	MaxSuspensions = 4000
)

// Accounting is what a reader of a scheduler's accounting needs before it dates runs.
type Accounting struct {
	Now      time.Time `json:"now" doc:"By the roots' clocks, in which all dates are to be given"`
	Bookmark string    `json:"bookmark" doc:"The last one that was saved, or empty"`
	Began    time.Time `json:"began,omitzero" doc:"When the cluster was created or last recovered. An older bookmark may have gone back"`
}

// DateRuns says when jobs really ran in a period, and so corrects their bills. It may be repeated.
type DateRuns struct {
	Change
	Period
	Runs     []DatedRun `json:"runs" nullable:"false" maxItems:"1000" doc:"Those of one id stand together, the oldest first. A job that is left out stays as it is"`
	Bookmark string     `json:"bookmark,omitempty" maxLength:"131072" doc:"Is kept for the caller, to say where it goes on reading"`
}

// DatedRun is what a job had from one start to its end or its requeue.
type DatedRun struct {
	JobNotice
	Started   time.Time `json:"started"`
	Ended     time.Time `json:"ended,omitzero" doc:"Left out if it had not ended by the end of the period"`
	Suspended []Period  `json:"suspended,omitempty" doc:"All its suspensions within the period, in order"`
	Unsure    string    `json:"unsure,omitempty" doc:"A hostlist: those of its nodes that it may have left or held otherwise by then. They are a gap for it, and for the jobs that share them"`
}

// Check returns what is wrong with the request's dates.
func (r *DateRuns) Check() error {
	if r.From.Unix() <= 0 || r.Until.Before(r.From) || checkTime(r.Until) != nil {
		return errors.New("from and until must be dates since 1970, in that order")
	}
	suspensions, seen := 0, map[string]bool{}
	for i, run := range r.Runs {
		if err := run.checkShares(); err != nil {
			return err
		}
		if err := run.checkUnsure(); err != nil {
			return err
		}
		if !run.isInOrder(r.Period) {
			return fmt.Errorf("the dates of job %q are out of order: its suspensions must follow each other within its run and the period, and nothing may be after until", run.ID)
		}
		if seen[run.ID] && !run.follows(r.Runs[i-1]) {
			return fmt.Errorf("the runs of job %q must stand together, and each must start after the one before has ended", run.ID)
		}
		suspensions, seen[run.ID] = suspensions+len(run.Suspended), true
	}
	if suspensions > MaxSuspensions {
		return fmt.Errorf("the request has %d suspensions, and may have %d; send fewer runs at a time", suspensions, MaxSuspensions)
	}
	return nil
}

// checkUnsure also bounds the cost of that hostlist, by the job's own.
func (r DatedRun) checkUnsure() error {
	if r.Unsure == "" {
		return nil
	}
	named, err := hostlist.Count(r.Unsure)
	if has, _ := hostlist.Count(r.Nodes); err != nil || named > has {
		return fmt.Errorf("the unsure nodes of job %q must be a hostlist of some of its nodes", r.ID)
	}
	return nil
}

func (r DatedRun) isInOrder(within Period) bool {
	last, end := r.Started, r.Ended
	if end.IsZero() {
		end = within.Until
	}
	for _, p := range r.Suspended {
		if p.From.Before(last) || p.From.Before(within.From) || p.Until.Before(p.From) {
			return false
		}
		last = p.Until
	}
	return r.Started.Unix() > 0 && !last.After(end) && !end.After(within.Until)
}

func (r DatedRun) follows(earlier DatedRun) bool {
	return earlier.ID == r.ID && !earlier.Ended.IsZero() && !r.Started.Before(earlier.Ended)
}
