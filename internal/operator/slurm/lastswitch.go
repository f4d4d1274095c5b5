package slurm

import (
	"context"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/operator/api"
)

// The list waits this long for scontrol, of which so many run at once. A job that is left over keeps a gap until accounting dates it.
const switchesWait, switchesAtOnce = 500 * time.Millisecond, 4

var suspendTime = regexp.MustCompile(`^ +SuspendTime=(\S+) `)

// readSwitches dates the suspensions and resumptions that the roots have yet to learn of. squeue has no field for that date, but slurmctld keeps each job's last.
func readSwitches(ctx context.Context, queue []queuedJob, known map[string]*api.Job) {
	ctx, cancel := context.WithTimeout(ctx, switchesWait)
	defer cancel()
	var calls errgroup.Group
	calls.SetLimit(switchesAtOnce)
	for i, j := range queue {
		ran := known[j.id()] != nil
		isNews := j.phase == suspended && ran || j.phase == running && !ran || j.phase == ended && time.Since(j.stop) < time.Minute
		if isNews && j.wasSuspended(time.Now()) {
			calls.Go(func() error {
				queue[i].switched = readSwitch(ctx, j.number)
				return nil
			})
		}
	}
	_ = calls.Wait() // none returns an error
}

func readSwitch(ctx context.Context, number string) time.Time {
	return readDate(ctx, number, suspendTime)
}

// readDate returns the zero time unless scontrol gives exactly one. It gives several for the number that an array's
// tasks or a heterogeneous job's parts share, and for a job whose name or comment forges a line.
func readDate(ctx context.Context, number string, field *regexp.Regexp) time.Time {
	dates := map[string]bool{}
	var last string
	err := command{args: []string{"scontrol", "show", "job", number}, variables: []string{"SLURM_TIME_FORMAT=%s"}}.read(ctx, func(line string) error {
		if match := field.FindStringSubmatch(line); match != nil {
			dates[match[1]], last = true, match[1]
		}
		return nil
	})
	if err != nil || len(dates) != 1 {
		return time.Time{}
	}
	return parseTime(last)
}
