package slurm

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// The list waits this long for what readRequeues asks, and tells of so many requeues. A partition's hostlist may be that long.
const requeuesWait, maxRequeues, longestAmong = 2 * time.Second, 200, 2000

// oldestRequeue is a little under the greatest age that a list can give.
const oldestRequeue = 23 * time.Hour

// requeue is a job's last.
type requeue struct {
	api.RequeuedJob
	at time.Time
}

// mayBeRequeued reports whether Slurm has lately dated the job's submission, as it does at each requeue. A job that has just ended may have an older one that the roots missed.
func (j queuedJob) mayBeRequeued() bool {
	return !j.isFolded() && (time.Since(j.submitted) < requeueMemory || j.phase == ended && time.Since(j.submitted) < oldestRequeue && time.Since(j.stop) < requeueMemory)
}

// readRequeues returns the recent ones at a site with no accounting. If a command fails, the list goes without them.
func readRequeues(ctx context.Context, queue []queuedJob) (all []requeue) {
	ctx, cancel := context.WithTimeout(ctx, requeuesWait)
	defer cancel()
	recent := map[string]queuedJob{}
	for _, j := range queue {
		if j.mayBeRequeued() {
			recent[j.number] = j
		}
	}
	if len(recent) == 0 || hasAccounting(ctx) {
		return nil
	}
	squeue := command{args: append(slices.Clip(squeueArgs), "--Format=JobID: ,RestartCnt: ,NumNodes: ,Reason: ")}
	_ = squeue.read(ctx, func(line string) error {
		f := strings.SplitN(line, " ", 4)
		if j, isRecent := recent[f[0]]; isRecent && len(f) == 4 && f[1] != "0" {
			nodes, _ := strconv.Atoi(f[2])
			notice, heldAnew := j.notice(Priorities{}), strings.Contains(strings.ReplaceAll(f[3], "_", " "), "requeued in held state")
			all = append(all, requeue{api.RequeuedJob{ID: notice.ID, Name: notice.Name, JobOwner: notice.JobOwner, NodeCount: nodes, HeldAnew: heldAnew}, j.submitted})
		}
		return nil
	})
	slices.SortFunc(all, func(a, b requeue) int { return b.at.Compare(a.at) })
	all = all[:min(len(all), maxRequeues)]
	addPartitionsNodes(ctx, all)
	return all
}

func hasAccounting(ctx context.Context) bool {
	config, _ := readConfig(ctx, "AccountingStorageType")
	return !slices.Contains([]string{"accounting_storage/none", "(null)"}, config["AccountingStorageType"])
}

// doubtLateRequeues is for the requeued jobs that the roots have running. The list dates their ends by their new submissions,
// which come only after their nodes' epilogs. So if there are epilogs, nothing shows how long they ran after the list before.
func doubtLateRequeues(ctx context.Context, list *api.ReconcileJobs, queue []queuedJob, known map[string]*api.Job) {
	late := map[string]bool{}
	for _, j := range queue {
		if j.requeuedSince(known[j.id()]) {
			late[j.id()] = true
		}
	}
	if len(late) == 0 || !mayHaveEpilogs(ctx) {
		return
	}
	for i, j := range list.Ended {
		list.Ended[i].Held = j.Held || late[j.ID]
	}
}

func mayHaveEpilogs(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, requeuesWait)
	defer cancel()
	config, err := readConfig(ctx, "Epilog", "Epilog[0]") // since 24.05 there may be several
	return err != nil || cmp.Or(config["Epilog[0]"], config["Epilog"], "(null)") != "(null)"
}

func addPartitionsNodes(ctx context.Context, all []requeue) {
	if len(all) == 0 {
		return
	}
	_ = command{args: []string{"sinfo", "--all", "--local", "--noheader", "--format=%R %N"}}.read(ctx, func(line string) error {
		partition, nodes, _ := strings.Cut(line, " ")
		for i := range all {
			if all[i].Partition == partition && len(nodes) <= longestAmong {
				all[i].Among = nodes
			}
		}
		return nil
	})
}

// sendList adds the requeues, unless their partitions' hostlists take the list past the roots' limits.
func sendList(ctx context.Context, roots scheduler.Roots, list api.ReconcileJobs, requeues []requeue) (api.Saved, error) {
	fuller := list
	for _, j := range requeues {
		j.AgoMS = scheduler.MillisecondsSince(scheduler.MiddleOf(j.at), time.Now(), 24*time.Hour)
		fuller.Requeued = append(fuller.Requeued, j.RequeuedJob)
	}
	saved, err := roots.ReconcileJobs(ctx, fuller)
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeInvalid && len(requeues) > 0 {
		return roots.ReconcileJobs(ctx, list)
	}
	return saved, err
}
