# Lessons: Slurm

- **Snapshots of a queue do not give its history.** Slurm runs no hook at a suspension, and a requeue clears a job's times. Each inference from `squeue` ([1](suspension-billed.md), [2](found-late-misbilled.md),
  [3](requeued-in-outage-billed.md)) covered one lost event and [failed for two](both-notices-lost.md). `sacct` had the dates all along, and [was not tried](requeue-hides-suspension.md) because it needs a database.
- **Absence from a list is not an end.** Stopped jobs, private jobs and a `null` all [ended running jobs](list-ends-running-jobs.md).
- **A tool can fail and exit 0.** When the name service was down, `squeue` [gave every job the user `nobody`](name-lookup-splits-job.md).
- **Test against the real scheduler.** Boots, epilogs, gangs and stacked preemption each behaved in ways that our stand-in did not.
- **Sites wrap commands in scripts,** so a deadline must [end the whole process group](wrapped-squeue.md).
