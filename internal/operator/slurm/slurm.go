// Package slurm tells the roots which jobs Slurm runs. A hook reports each start
// and end as it happens, and a periodic comparison with squeue repairs what the
// hook missed. Both are hints: the cap holds without them. It also tells them
// of the nodes that Slurm's power saving switches.
package slurm

import (
	"context"
	"fmt"
	"strings"
	"time"

	"wattlease/internal/operator/api"
)

// Roots is the part of the API's client that a scheduler may use.
type Roots interface {
	Change(context.Context, api.Request) (api.Saved, error)
	Jobs(context.Context) (api.Jobs, error)
}

// Hook reports the start or the end that slurmctld describes in the environment of its prolog or epilog.
func Hook(ctx context.Context, roots Roots, priorities Priorities, getenv func(string) string) (err error) {
	j := job{
		id: idOf(getenv), number: getenv("SLURM_JOB_ID"), partition: getenv("SLURM_JOB_PARTITION"), nodes: getenv("SLURM_JOB_NODELIST"), name: getenv("SLURM_JOB_NAME"),
		user: getenv("SLURM_JOB_USER"), account: getenv("SLURM_JOB_ACCOUNT"), qos: getenv("SLURM_JOB_QOS"), cores: getenv("SLURM_JOB_CPUS_PER_NODE"),
	}
	switch script := getenv("SLURM_SCRIPT_CONTEXT"); script {
	case "prolog_slurmctld":
		if j.qos == "" && len(priorities.qos) > 0 {
			j.qos = askQOS(ctx, j.number)
		}
		start := api.StartJob{JobNotice: j.notice(priorities)}
		if _, err = roots.Change(ctx, start); refusesNewFields(err) {
			start.Cores, start.Number = 0, 0
			_, err = roots.Change(ctx, start)
		}
	case "epilog_slurmctld":
		// By id, not by nodes: the next job on them may have been announced already.
		_, err = roots.Change(ctx, api.EndJob{ID: j.id})
	default:
		return fmt.Errorf("SLURM_SCRIPT_CONTEXT is %q; run the hook as PrologSlurmctld and EpilogSlurmctld only", script)
	}
	if err != nil {
		return fmt.Errorf("job %q: %w; the next reconciliation makes up for it", j.id, err)
	}
	return nil
}

// idOf returns what squeue prints for the hook's job.
func idOf(getenv func(string) string) string {
	if task := getenv("SLURM_ARRAY_TASK_ID"); task != "" {
		return getenv("SLURM_ARRAY_JOB_ID") + "_" + task
	}
	if offset := getenv("SLURM_HET_JOB_OFFSET"); offset != "" {
		return getenv("SLURM_HET_JOB_ID") + "+" + offset
	}
	return getenv("SLURM_JOB_ID")
}

// qosDeadline leaves the notice its time within the second that the hook has.
const qosDeadline = 300 * time.Millisecond

// askQOS is for Slurm 22.05, which does not give the hook a QOS. It costs slurmctld a call for
// each job, so it is used only where priorities depend on it. If it fails, reconciliation follows.
func askQOS(ctx context.Context, number string) string {
	ctx, cancel := context.WithTimeout(ctx, qosDeadline)
	defer cancel()
	qos, _ := run(ctx, nil, "squeue", "--local", "--noheader", "--jobs="+number, "--format=%q")
	first, _, _ := strings.Cut(qos, "\n") // A whole job's number lists its other parts too.
	return first
}
