package slurm

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"wattlease/internal/operator/api"
)

// squeueArgs lists jobs in every state, since a flag such as STOPPED, which any user can set, hides a job from a
// filter for RUNNING. They are in the order of their starts, as the roots take later lines for newer jobs.
var squeueArgs = []string{"squeue", "--all", "--local", "--noheader", "--states=all", "--sort=S,i"}

// squeueFields are in the order in which parseQueued reads them.
var squeueFields = []string{"%A", "%F", "%K", "%i", "%T", "%Q", "%e", "%P", "%N", "%u", "%a", "%q", "%j", "%S", "%M", "%V"}

// A job that has nodes runs unless it is in one of these states or SUSPENDED, so a state that Slurm may add ends nothing.
var (
	endedStates   = strings.Fields("COMPLETING COMPLETED CANCELLED FAILED TIMEOUT NODE_FAIL PREEMPTED BOOT_FAIL DEADLINE OUT_OF_MEMORY STAGE_OUT")
	waitingStates = strings.Fields("PENDING EXPEDITING REQUEUED REQUEUE_FED REQUEUE_HOLD RESV_DEL_HOLD SPECIAL_EXIT REVOKED")
)

// requeueMemory outlasts some missed reconciliations. Jobs that are submitted on hold look the same, and are in each list for that long.
const requeueMemory = 5 * time.Minute

// phase is what matters here of a job's state.
type phase int

const (
	waiting phase = iota // it has not run since it was submitted or requeued, though it may have been cancelled
	running
	suspended
	ended
)

// queuedJob is a line of squeue. A time that squeue does not give is zero.
type queuedJob struct {
	job
	phase                  phase
	held                   bool // it was suspended by hand, or if it waits, is held
	completing             bool // its nodes are in their epilogs, and squeue names only those that still are
	pending                bool // it waits, and has left any nodes that it had
	submitted, start, stop time.Time
	switched               time.Time     // when it was last suspended or resumed; see readSwitches
	used                   time.Duration // leaves out suspensions; it is negative if squeue does not give it
}

// newSecret returns a word with which to mark the output's structure. Slurm prints jobs' names raw, so a user who knew the word
// could forge a line. It is therefore drawn anew each time, and kept off the command line, which other users can read.
func newSecret() string { return rand.Text()[:12] }

// readQueue returns the jobs that squeue lists. Of those that wait, it keeps only the ones that the roots take to be running, or that may just have run.
func readQueue(ctx context.Context, known map[string]*api.Job) ([]queuedJob, error) {
	var jobs []queuedJob
	unlisted, folded := maps.Clone(known), map[string]bool{}
	keep := func(j queuedJob) {
		if j.phase != waiting || known[j.id()] != nil || j.mayBeRequeued() {
			jobs = append(jobs, j)
		}
		if delete(unlisted, j.id()); j.isFolded() {
			folded[j.array] = true
		}
	}
	err := readSqueue(ctx, squeueArgs, keep)
	for id := range unlisted {
		// A requeued task vanishes into the line of its array's waiting tasks. Unfolding 100,000 of those takes a second, so it is done only then.
		if array, _, _ := strings.Cut(id, "_"); folded[array] && err == nil {
			jobs = nil
			err = readSqueue(ctx, append(slices.Clip(squeueArgs), "--array"), keep)
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("squeue failed, so no job was changed: %w", err)
	}
	return jobs, nil
}

func readSqueue(ctx context.Context, args []string, visit func(queuedJob)) error {
	separator := "|" + newSecret()
	format := "SQUEUE_FORMAT=" + strings.Join(squeueFields, separator) + separator
	var fields []string
	err := command{args: args, variables: []string{format, "SLURM_TIME_FORMAT=%s"}, recordEnd: separator}.read(ctx, func(field string) error {
		if len(fields) == 0 {
			if field = strings.TrimPrefix(field, "\n"); !onlyDigits(field) {
				return fmt.Errorf("it printed %.80q, not the fields that it was asked for", field)
			}
		}
		if fields = append(fields, field); len(fields) < len(squeueFields) {
			return nil
		}
		visit(parseQueued(fields, time.Now()))
		fields = fields[:0]
		return nil
	})
	if rest := strings.Join(fields, " "); err == nil && rest != "" {
		return fmt.Errorf("its output ends in the middle of a line, at %.80q", rest)
	}
	return err
}

func parseQueued(f []string, now time.Time) queuedJob {
	j := queuedJob{
		job:       job{number: f[0], array: f[1], task: f[2], part: f[3], partition: f[7], nodes: f[8], user: f[9], account: f[10], qos: f[11], name: f[12]},
		submitted: parseTime(f[15]), start: parseTime(f[13]), stop: parseTime(f[6]), used: parseDuration(f[14]),
		held: f[5] == "0", // a job's rank is 0 from `scontrol suspend` until `scontrol resume` or `release`
	}
	state := f[4]
	j.completing, j.pending = state == "COMPLETING", slices.Contains(waitingStates, state)
	// While a requeued job's nodes are in their epilogs, squeue gives the times that Slurm expects of its next run, or none.
	requeued := j.completing && (j.stop.IsZero() || j.stop.After(now.Add(time.Second)))
	switch {
	case j.nodes == "" || requeued || j.pending:
		j.phase = waiting
	case slices.Contains(endedStates, state):
		j.phase = ended
	case state == "SUSPENDED":
		j.phase = suspended
	default:
		j.phase = running
	}
	return j
}

// isFolded reports whether the row stands for several waiting tasks of an array.
func (j queuedJob) isFolded() bool { return strings.ContainsAny(j.task, ",-%") }

// mayBeRequeuedSuspended reports whether the job has the only trace which that leaves: it is held, and Slurm has lately dated its submission.
func (j queuedJob) mayBeRequeuedSuspended(now time.Time) bool {
	return j.phase == waiting && j.held && !j.isFolded() && now.Sub(j.submitted) < requeueMemory
}

// wasSuspended reports whether the job is suspended or ever was, if squeue has given its times. It takes a time before they were printed.
func (j queuedJob) wasSuspended(asked time.Time) bool {
	if j.phase == waiting || j.start.IsZero() || j.used < 0 || j.used > longestRun {
		return false
	}
	until := asked.Truncate(time.Second)
	if j.phase == ended {
		until = j.stop
	}
	return j.phase == suspended || until.Sub(j.start) > j.used
}
