package slurm

import (
	"context"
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
// Names are not asked for: squeue prints them raw, so a line break in one would
// let any user forge a high-priority job.
var squeueArgs = []string{"--all", "--local", "--noheader", "--states=RUNNING,CONFIGURING", "--format=%A|%P|%N"}

// Reconcile makes the roots' list of jobs that of squeue, and returns its length.
// If squeue fails, nothing is changed.
func Reconcile(ctx context.Context, roots Roots, priorities Priorities) (int, error) {
	// The revision is read first, so that a hook that fires meanwhile wins over the list.
	known, err := roots.Jobs(ctx)
	if err != nil {
		return 0, err
	}
	listing, err := run(ctx, "squeue", squeueArgs...)
	if err != nil {
		return 0, fmt.Errorf("squeue failed, so no job was changed: %w", err)
	}
	jobs, err := parseListing(listing, priorities)
	if err != nil {
		return 0, err
	}
	_, err = roots.ReconcileJobs(ctx, api.ReconcileJobs{Jobs: jobs, AsOf: known.Revision})
	return len(jobs), err
}

// run returns the output of one of Slurm's commands.
func run(ctx context.Context, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, squeueDeadline)
	defer cancel()
	command := exec.CommandContext(ctx, program, args...)
	// These filter or redirect the listing, and every job left out would be ended.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, strings.ToUpper(program)+"_") || strings.HasPrefix(entry, "SLURM_CLUSTERS=")
	})
	var complaint strings.Builder
	command.Stderr = &complaint
	listing, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %.200q; check that `%s` works for this user", err, strings.TrimSpace(complaint.String()), program)
	}
	return string(listing), nil
}

func parseListing(listing string, priorities Priorities) ([]api.JobNotice, error) {
	jobs := []api.JobNotice{}
	for line := range strings.Lines(listing) {
		fields := strings.Split(strings.TrimSpace(line), "|")
		if len(fields) != 3 {
			return nil, fmt.Errorf("squeue printed %.80q, not id|partition|nodes, so no job was changed", line)
		}
		if id, priority, nodes := fields[0], priorities[fields[1]], fields[2]; nodes != "" {
			jobs = append(jobs, api.JobNotice{ID: id, Nodes: nodes, Priority: priority.String()})
		}
	}
	return jobs, nil
}
