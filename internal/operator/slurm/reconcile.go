package slurm

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// maxNoticedEnds is how many ends a list dates whose notices the roots have had. Slurm dates that of a job which was
// cancelled while suspended at the suspension, and its hook runs later. Those that started first are the likeliest.
const maxNoticedEnds = 1000

// Reconciled describes a list that the roots have taken.
type Reconciled struct {
	Hall    string `json:"hall,omitempty"`    // set by a caller that serves several
	Jobs    int    `json:"jobs"`              // that run on registered nodes
	Ignored int    `json:"ignored,omitempty"` // running jobs that have no registered node
	Warning string `json:"-"`                 // names the nodes that are not registered

	listed       map[string]api.JobNotice // those that run, by id
	known        map[string]*api.Job      // those that the roots had before
	queue        []queuedJob
	sharing      sharing
	asked        time.Time // for the queue
	unregistered string    // a hostlist
}

// Reconcile makes the roots' list of jobs that of squeue. If squeue fails or may hide jobs, nothing is changed.
func Reconcile(ctx context.Context, roots scheduler.Roots, priorities Priorities) (Reconciled, error) {
	// The revision is read first, so that a hook that fires meanwhile wins over the list.
	before, err := roots.Jobs(ctx)
	if err != nil {
		return Reconciled{}, err
	}
	known := make(map[string]*api.Job, len(before.Jobs))
	for i := range before.Jobs {
		known[before.Jobs[i].ID] = &before.Jobs[i]
	}
	var queue []queuedJob
	asked := time.Now()
	commands, asking := errgroup.WithContext(ctx)
	commands.Go(func() error { return checkPrivacy(asking, os.Geteuid()) })
	commands.Go(func() (err error) {
		queue, err = readQueue(asking, known)
		return err
	})
	var sharing sharing
	var unshared error
	commands.Go(func() error {
		sharing, unshared = readShares(asking)
		return nil
	})
	if err := commands.Wait(); err != nil {
		return Reconciled{}, err
	}
	for i := range queue {
		queue[i].share = sharing.shareOf(queue[i].nodes, sharing.allocations[queue[i].number])
	}
	allowForFastClock(ctx, roots, queue, known)
	readSwitches(ctx, queue, known)
	requeues := readRequeues(ctx, queue)
	list := listOf(queue, priorities, known, asked, time.Now())
	list.AsOf = before.Revision
	doubtLateRequeues(ctx, &list, queue, known)
	omitKnown(&list, known)
	saved, err := sendList(ctx, roots, list, requeues)
	done := Reconciled{Jobs: len(list.Jobs) - saved.Ignored, Ignored: saved.Ignored, Warning: saved.Note, listed: map[string]api.JobNotice{}, known: known, queue: queue, asked: asked}
	if done.unregistered, done.sharing = saved.Unregistered, sharing; unshared != nil {
		done.Warning = strings.TrimPrefix(fmt.Sprintf("%s; new jobs on shared nodes have no shares yet, as %v", done.Warning, unshared), "; ")
	}
	for _, j := range list.Jobs {
		done.listed[j.ID] = j
	}
	return done, err
}

// requeuedSince takes the job as the roots have it, or nil. Slurm clears the times of a job that it requeues, but dates its submission anew.
func (j queuedJob) requeuedSince(announced *api.Job) bool {
	return announced != nil && j.submitted.After(announced.Started)
}

// allowForFastClock gives the known jobs their starts by this machine's clock, if that is ahead of the roots' and so makes a job seem requeued.
func allowForFastClock(ctx context.Context, roots scheduler.Roots, queue []queuedJob, known map[string]*api.Job) {
	if !slices.ContainsFunc(queue, func(j queuedJob) bool { return j.requeuedSince(known[j.id()]) }) {
		return
	}
	asked := time.Now()
	theirs, err := roots.Accounting(ctx)
	if err != nil { // the roots need the list all the same
		return
	}
	ahead := max(-scheduler.ClockOffset(asked, theirs.Now, time.Now()), 0)
	for _, j := range known {
		j.Started = j.Started.Add(ahead)
	}
}

// listOf translates what squeue printed between asked and now. known has the jobs that the roots took to be running before that.
func listOf(queue []queuedJob, priorities Priorities, known map[string]*api.Job, asked, now time.Time) api.ReconcileJobs {
	list := api.ReconcileJobs{Jobs: []api.JobNotice{}}
	var completing []string // the hostlists of jobs whose nodes are in their epilogs
	for _, j := range queue {
		switch {
		case j.phase == running:
			list.Jobs = append(list.Jobs, j.notice(priorities))
		case j.phase == suspended && j.held:
			list.Held = append(list.Held, j.notice(priorities))
		case j.phase == suspended:
			list.Suspended = append(list.Suspended, j.notice(priorities))
		case j.phase == ended && j.completing && now.Sub(j.stop) < longestEpilog:
			completing = append(completing, j.nodes)
		}
		addTimes(&list, j, known[j.id()], asked, now)
	}
	presumeResumed(&list, completing)
	return list
}

// addTimes adds those of a job's times that its notices may not have told. announced is the job as the roots have it, or nil.
func addTimes(list *api.ReconcileJobs, j queuedJob, announced *api.Job, asked, now time.Time) {
	requeued := j.requeuedSince(announced)
	held := j.mayBeRequeuedSuspended(now) && (requeued || announced == nil)
	var end time.Time
	switch {
	case requeued || held, announced != nil && j.pending: // a slow prolog may announce a job after its requeue
		end = j.submitted
	case j.phase == ended:
		end = j.stop
	}
	if !end.IsZero() {
		list.Ended = append(list.Ended, api.EndedJob{ID: j.id(), AgoMS: scheduler.MillisecondsSince(scheduler.MiddleOf(end), now, 24*time.Hour), Held: held})
	}
	age := scheduler.MillisecondsSince(scheduler.MiddleOf(j.start), now, longestRun)
	switch {
	case j.wasSuspended(asked):
		ran := api.RunTime{ID: j.id(), MS: max(j.used.Milliseconds(), 1), AgeMS: age}
		if !j.switched.IsZero() {
			ran.SwitchedAgoMS = max(scheduler.MillisecondsSince(scheduler.MiddleOf(j.switched), now, longestRun), 1)
		}
		list.Ran = append(list.Ran, ran)
	case j.phase == running && (announced == nil || requeued) && !j.start.IsZero():
		list.Started = append(list.Started, api.StartedJob{ID: j.id(), AgoMS: age})
	}
}

// omitKnown leaves out the names and owners that the roots have, and a flood of ends that they do not await, so
// that these are not in their log every 30 s.
func omitKnown(list *api.ReconcileJobs, known map[string]*api.Job) {
	for i, j := range list.Jobs {
		old := known[j.ID]
		if old != nil && old.User != "" && (onlyDigits(j.User) || onlyDigits(old.User)) { // Slurm prints a number while it cannot look a user up
			j.User, list.Jobs[i].User = old.User, old.User
		}
		if old != nil && old.Name == j.Name && old.JobOwner == j.JobOwner {
			list.Jobs[i].Name, list.Jobs[i].JobOwner = "", api.JobOwner{}
		}
	}
	noticed := 0
	list.Ended = slices.DeleteFunc(list.Ended, func(j api.EndedJob) bool {
		if known[j.ID] != nil {
			return false
		}
		noticed++
		return noticed > maxNoticedEnds
	})
}
