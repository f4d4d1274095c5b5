package slurm

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"wattlease/internal/operator/api"
)

// squeueDeadline is under the period of the timer that runs the reconciliation.
const squeueDeadline = 20 * time.Second

// squeueArgs lists the jobs that draw power. A CONFIGURING job has had its prolog
// and a COMPLETING one its epilog; a SUSPENDED one has lent its nodes to others.
var squeueArgs = []string{"--all", "--local", "--noheader", "--states=RUNNING,CONFIGURING"}

// squeueFields are in the order of job's.
var squeueFields = []string{"%A", "%F", "%K", "%P", "%N", "%u", "%a", "%q", "%j"}

// Reconcile makes the roots' list of jobs that of squeue, and returns its length.
// If squeue fails, nothing is changed.
func Reconcile(ctx context.Context, roots Roots, priorities Priorities) (int, error) {
	// The revision is read first, so that a hook that fires meanwhile wins over the list.
	known, err := roots.Jobs(ctx)
	if err != nil {
		return 0, err
	}
	// squeue prints names raw, so a user who knew the separator could forge a line for a high-priority
	// job. It is drawn anew each time, and kept off the command line, which other users can read.
	separator := "|" + rand.Text()
	format := "SQUEUE_FORMAT=" + strings.Join(squeueFields, separator) + separator
	listing, err := run(ctx, []string{format}, "squeue", squeueArgs...)
	if err != nil {
		return 0, fmt.Errorf("squeue failed, so no job was changed: %w", err)
	}
	jobs, err := parseListing(listing, separator, priorities)
	if err != nil {
		return 0, err
	}
	omitKnown(jobs, known.Jobs)
	_, err = roots.ReconcileJobs(ctx, api.ReconcileJobs{Jobs: jobs, AsOf: known.Revision})
	return len(jobs), err
}

// run returns the output of one of Slurm's commands, with more variables in its environment.
func run(ctx context.Context, variables []string, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, squeueDeadline)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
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

// parseListing reads lines in which each field, the last included, ends with the separator.
func parseListing(listing, separator string, priorities Priorities) ([]api.JobNotice, error) {
	jobs := []api.JobNotice{}
	for rest := listing; rest != ""; {
		f := strings.SplitN(rest, separator, len(squeueFields)+1)
		if len(f) <= len(squeueFields) || strings.Trim(f[0], "0123456789") != "" {
			return nil, fmt.Errorf("squeue printed %.80q, not the fields that it was asked for, so no job was changed", rest)
		}
		j := job{number: f[0], array: f[1], task: f[2], partition: f[3], nodes: f[4], user: f[5], account: f[6], qos: f[7], name: f[8]}
		if j.nodes != "" {
			jobs = append(jobs, j.notice(priorities))
		}
		rest = strings.TrimPrefix(f[len(squeueFields)], "\n")
	}
	return jobs, nil
}

// omitKnown leaves out the names and owners that the roots have, so that these are not in their log every 30 s.
func omitKnown(jobs []api.JobNotice, known []api.Job) {
	byID := make(map[string]*api.Job, len(known))
	for i := range known {
		byID[known[i].ID] = &known[i]
	}
	for i, j := range jobs {
		old := byID[j.ID]
		if old != nil && old.Name == j.Name && old.JobOwner == j.JobOwner {
			jobs[i].Name, jobs[i].JobOwner = "", api.JobOwner{}
		}
	}
}
