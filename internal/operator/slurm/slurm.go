// Package slurm tells the roots which jobs Slurm runs. A hook reports each start
// and end as it happens, and a periodic comparison with squeue repairs what the
// hook missed. Slurm's accounting then dates each run for its bill. All of these are
// hints: the cap holds without them. The package also tells the roots
// of the nodes that Slurm's power saving switches.
package slurm

import (
	"context"
	"fmt"

	"wattlease/internal/operator/api"
	"wattlease/internal/operator/scheduler"
)

// Hook reports the start or the end that slurmctld describes in the environment of its prolog or epilog.
// It runs none of Slurm's commands, as Slurm's guide asks, so a QOS that is not in that environment waits for a reconciliation; see Watch.
func Hook(ctx context.Context, roots scheduler.Roots, priorities Priorities, getenv func(string) string) (err error) {
	j := job{
		number: getenv("SLURM_JOB_ID"), array: getenv("SLURM_ARRAY_JOB_ID"), task: getenv("SLURM_ARRAY_TASK_ID"),
		part:      getenv("SLURM_HET_JOB_ID") + "+" + getenv("SLURM_HET_JOB_OFFSET"),
		partition: getenv("SLURM_JOB_PARTITION"), nodes: getenv("SLURM_JOB_NODELIST"), name: getenv("SLURM_JOB_NAME"),
		user: getenv("SLURM_JOB_USER"), account: getenv("SLURM_JOB_ACCOUNT"), qos: getenv("SLURM_JOB_QOS"),
	}
	switch script := getenv("SLURM_SCRIPT_CONTEXT"); script {
	case "prolog_slurmctld":
		_, err = roots.StartJob(ctx, api.StartJob{JobNotice: j.notice(priorities)})
	case "epilog_slurmctld":
		// By id, not by nodes: the next job on them may have been announced already.
		_, err = roots.EndJob(ctx, api.EndJob{ID: j.id()})
	default:
		return fmt.Errorf("SLURM_SCRIPT_CONTEXT is %q; run the hook as PrologSlurmctld and EpilogSlurmctld only", script)
	}
	if err != nil {
		return fmt.Errorf("job %q: %w; the next reconciliation makes up for it", j.id(), err)
	}
	return nil
}
