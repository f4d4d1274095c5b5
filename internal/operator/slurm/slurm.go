// Package slurm tells the roots which jobs Slurm runs. A hook reports each start
// and end as it happens, and a periodic comparison with squeue repairs what the
// hook missed. Both are hints: the cap holds without them.
package slurm

import (
	"context"
	"fmt"
	"strings"
	"unicode/utf8"

	"wattlease/internal/operator/api"
)

// Roots is the part of the API's client that a scheduler may use.
type Roots interface {
	StartJob(context.Context, api.StartJob) (api.Saved, error)
	EndJob(context.Context, api.EndJob) (api.Saved, error)
	Jobs(context.Context) (api.Jobs, error)
	ReconcileJobs(context.Context, api.ReconcileJobs) (api.Saved, error)
}

// maxName is the most of a job's name that is sent, in bytes. A longer one would get the notice refused.
const maxName = 256

// Hook reports the start or the end that slurmctld describes in the environment of its prolog or epilog.
func Hook(ctx context.Context, roots Roots, priorities Priorities, getenv func(string) string) (err error) {
	id := getenv("SLURM_JOB_ID")
	switch script := getenv("SLURM_SCRIPT_CONTEXT"); script {
	case "prolog_slurmctld":
		_, err = roots.StartJob(ctx, api.StartJob{JobNotice: api.JobNotice{
			ID:       id,
			Name:     shorten(getenv("SLURM_JOB_NAME")),
			Nodes:    getenv("SLURM_JOB_NODELIST"),
			Priority: priorities[getenv("SLURM_JOB_PARTITION")].String(),
		}})
	case "epilog_slurmctld":
		// By id, not by nodes: the next job on them may have been announced already.
		_, err = roots.EndJob(ctx, api.EndJob{ID: id})
	default:
		return fmt.Errorf("SLURM_SCRIPT_CONTEXT is %q; run the hook as PrologSlurmctld and EpilogSlurmctld only", script)
	}
	if err != nil {
		return fmt.Errorf("job %q: %w; the next reconciliation makes up for it", id, err)
	}
	return nil
}

func shorten(name string) string {
	name = strings.ToValidUTF8(name, string(utf8.RuneError))
	return strings.ToValidUTF8(name[:min(len(name), maxName)], "")
}
