package slurm

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"wattlease/internal/operator/api"
)

// squeueDeadline is under the period of the timer that runs the reconciliation.
const squeueDeadline = 20 * time.Second

// maxNoticedEnds is how many ends a list dates whose notices the roots have had. Slurm dates that of a job which was
// cancelled while suspended at the suspension, and its hook runs later. Those that started first are the likeliest.
const maxNoticedEnds = 1000

// maxMissedStarts is how many starts a list dates. The roots use only those since the last list, so the newest are kept.
const maxMissedStarts = 10_000

// squeueArgs lists jobs in every state, since a flag such as STOPPED, which any user can set, hides a job from a
// filter for RUNNING. They are in the order of their starts, as the roots take later lines for newer jobs.
var squeueArgs = []string{"--all", "--local", "--noheader", "--states=all", "--sort=S,i"}

// squeueFields are in the order in which parseListing reads them.
var squeueFields = []string{"%A", "%F", "%K", "%i", "%T", "%Q", "%e", "%P", "%N", "%u", "%a", "%q", "%j", "%S", "%M", "%V"}

// A job runs unless it is in one of these states or SUSPENDED, so one that Slurm may add ends nothing.
var (
	endedStates   = strings.Fields("COMPLETING COMPLETED CANCELLED FAILED TIMEOUT NODE_FAIL PREEMPTED BOOT_FAIL DEADLINE OUT_OF_MEMORY STAGE_OUT")
	waitingStates = strings.Fields("PENDING REQUEUED REQUEUE_FED REQUEUE_HOLD RESV_DEL_HOLD SPECIAL_EXIT REVOKED")
)

// Reconciled describes a list that the roots have taken.
type Reconciled struct {
	Jobs      int    // that run
	Unmatched string // the nodes of one of them, if the roots know no node of any

	listed map[string]string // the priorities of those that run, by id
}

// Reconcile makes the roots' list of jobs that of squeue. If squeue fails or may hide jobs, nothing is changed.
func Reconcile(ctx context.Context, roots Roots, priorities Priorities) (Reconciled, error) {
	if err := checkPrivacy(ctx, os.Geteuid()); err != nil {
		return Reconciled{}, err
	}
	// The revision is read first, so that a hook that fires meanwhile wins over the list.
	known, err := roots.Jobs(ctx)
	if err != nil {
		return Reconciled{}, err
	}
	// squeue prints names raw, so a user who knew the separator could forge a line for a high-priority
	// job. It is drawn anew each time, and kept off the command line, which other users can read.
	separator := "|" + rand.Text()
	format := "SQUEUE_FORMAT=" + strings.Join(squeueFields, separator) + separator
	asked := time.Now()
	listing, err := run(ctx, []string{format, "SLURM_TIME_FORMAT=%s"}, "squeue", squeueArgs...)
	if err != nil {
		return Reconciled{}, fmt.Errorf("squeue failed, so no job was changed: %w", err)
	}
	var turn time.Duration
	if strings.Contains(listing, separator+"SUSPENDED"+separator) {
		turn = askTurn(ctx)
	}
	byID := make(map[string]*api.Job, len(known.Jobs))
	for i := range known.Jobs {
		byID[known.Jobs[i].ID] = &known.Jobs[i]
	}
	list, err := parseListing(listing, separator, priorities, byID, asked, time.Now())
	if err != nil {
		return Reconciled{}, err
	}
	list.AsOf, list.TurnMS = known.Revision, turn.Milliseconds()
	anyKnown := omitKnown(&list, byID)
	done := Reconciled{Jobs: len(list.Jobs), listed: map[string]string{}}
	for _, j := range list.Jobs {
		done.listed[j.ID] = j.Priority
	}
	if err := send(ctx, roots, list); err != nil || anyKnown || done.Jobs == 0 {
		return done, err
	}
	if after, err := roots.Jobs(ctx); err == nil && len(after.Jobs) == 0 {
		done.Unmatched = list.Jobs[0].Nodes
	}
	return done, nil
}

// send gives the roots a list. Those of 0.2.0 refuse all but its running jobs, and then get only these.
func send(ctx context.Context, roots Roots, list api.ReconcileJobs) error {
	_, err := roots.ReconcileJobs(ctx, list)
	if problem := new(api.Problem); errors.As(err, &problem) && strings.Contains(problem.Message, "unexpected property") {
		_, err = roots.ReconcileJobs(ctx, api.ReconcileJobs{Jobs: list.Jobs, AsOf: list.AsOf})
	}
	return err
}

var (
	privateJobs = regexp.MustCompile(`(?m)^PrivateData\s*=.*\bjobs\b`)
	slurmUser   = regexp.MustCompile(`(?m)^SlurmUser\s*=\s*(\S+)\((\d+)\)`)
)

// checkPrivacy fails if squeue would hide other users' jobs from this one, as it does without a word.
func checkPrivacy(ctx context.Context, uid int) error {
	if uid == 0 {
		return nil
	}
	config, err := run(ctx, nil, "scontrol", "show", "config")
	if err != nil {
		return fmt.Errorf("scontrol failed, so no job was changed: %w", err)
	}
	user := slurmUser.FindStringSubmatch(config)
	if !privateJobs.MatchString(config) || user != nil && user[2] == strconv.Itoa(uid) {
		return nil
	}
	return errors.New("with PrivateData=jobs, squeue hides jobs from this user, so no job was changed; run this as SlurmUser or root")
}

// run returns the output of one of Slurm's commands, with more variables in its environment.
func run(ctx context.Context, variables []string, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, squeueDeadline)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	// A wrapper's child would keep the output open past the deadline, so the whole group of processes is ended.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	// These filter or redirect the listing, and every job left out would be ended.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, strings.ToUpper(program)+"_") || strings.HasPrefix(entry, "SLURM_CLUSTERS=")
	})
	command.Env = append(command.Env, variables...)
	var complaint strings.Builder
	command.Stderr = &complaint
	listing, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %.200q; check that `%s` works for this user", err, strings.TrimSpace(complaint.String()), program)
	}
	return string(listing), nil
}

// parseListing reads lines in which each field, the last included, ends with the separator. They were printed between asked and now.
// known has the jobs that the roots took to be running before that.
func parseListing(listing, separator string, priorities Priorities, known map[string]*api.Job, asked, now time.Time) (api.ReconcileJobs, error) {
	list := api.ReconcileJobs{Jobs: []api.JobNotice{}}
	var completing []string // the hostlists of jobs whose nodes are in their epilogs
	for rest := listing; rest != ""; {
		f := strings.SplitN(rest, separator, len(squeueFields)+1)
		if len(f) <= len(squeueFields) || !onlyDigits(f[0]) {
			return list, fmt.Errorf("squeue printed %.80q, not the fields that it was asked for, so no job was changed", rest)
		}
		rest = strings.TrimPrefix(f[len(squeueFields)], "\n")
		j := job{number: f[0], array: f[1], task: f[2], part: f[3], partition: f[7], nodes: f[8], user: f[9], account: f[10], qos: f[11], name: f[12]}
		state, end := f[4], f[6]
		held := f[5] == "0" // a job's rank is 0 from `scontrol suspend` until `scontrol resume`
		ran, wasSuspended := ranIfSuspended(state, f[13], end, f[14], asked)
		if wasSuspended {
			list.Ran = append(list.Ran, api.RunTime{ID: j.id(), MS: ran.Milliseconds(), AgeMS: age(f[13], now).Milliseconds()})
		}
		switch {
		case strings.ContainsAny(j.task, ",-"): // an array's tasks are listed together only if they never started
		case slices.Contains(endedStates, state):
			if seconds, err := strconv.ParseInt(end, 10, 64); err == nil {
				lastMoment := time.Unix(seconds+1, 0) // Slurm drops the fraction
				list.Ended = append(list.Ended, endedAt(j.id(), lastMoment, now))
				if state == "COMPLETING" && now.Sub(lastMoment) < longestEpilog {
					completing = append(completing, j.nodes)
				}
			}
			if held && j.nodes != "" {
				list.Held = append(list.Held, j.notice(priorities))
			}
		case slices.Contains(waitingStates, state):
			if at, ok := requeuedAt(known[j.id()], f[15]); ok {
				list.Ended = append(list.Ended, endedAt(j.id(), at, now))
			}
		case j.nodes == "":
		case state != "SUSPENDED":
			list.Jobs = append(list.Jobs, j.notice(priorities))
			// Slurm drops the fraction, so the job may have started up to a second later than it says.
			if since := age(f[13], now) - time.Second; since > 0 && known[j.id()] == nil && !wasSuspended {
				list.Started = append(list.Started, api.StartedJob{ID: j.id(), AgoMS: since.Milliseconds()})
			}
		case held:
			list.Held = append(list.Held, j.notice(priorities))
		default:
			list.Suspended = append(list.Suspended, j.notice(priorities))
		}
	}
	presumeResumed(&list, completing)
	list.Started = list.Started[max(len(list.Started)-maxMissedStarts, 0):]
	return list, nil
}

// omitKnown leaves out the names and owners that the roots have, and a flood of ends that they do not await, so
// that these are not in their log every 30 s. It reports whether the roots have any of the running jobs.
func omitKnown(list *api.ReconcileJobs, known map[string]*api.Job) (anyKnown bool) {
	for i, j := range list.Jobs {
		old := known[j.ID]
		anyKnown = anyKnown || old != nil
		if old != nil && old.User != "" && onlyDigits(j.User) { // Slurm could not look the user up, and has printed a number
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
	return anyKnown
}
