# Lessons: Slurm

- **Snapshots of a queue do not give its history.** Slurm runs no hook at a suspension, and a requeue clears a job's times. Each inference from `squeue` ([1](suspension-billed.md), [2](found-late-misbilled.md),
  [3](requeued-in-outage-billed.md)) covered one lost event and [failed for two](both-notices-lost.md). `sacct` had the dates all along, and [was not tried](requeue-hides-suspension.md) because it needs a database.
- **Absence from a list is not an end.** Stopped jobs, private jobs and a `null` all [ended running jobs](list-ends-running-jobs.md).
- **A tool can fail and exit 0.** When the name service was down, `squeue` [gave every job the user `nobody`](name-lookup-splits-job.md).
- **Test against the real scheduler.** Boots, epilogs, gangs and stacked preemption each behaved in ways that our stand-in did not.
- **Sites wrap commands in scripts,** so a deadline must [end the whole process group](wrapped-squeue.md).

## All entries

- [A large job that was often requeued stopped all dating](big-requeued-job-blocks-dating.md)
- [A suspended job lost up to 30 s of its bill](booted-job-loses-time.md)
- [A job's start and end between two lists were both missed](both-notices-lost.md)
- [A start notice after its requeue took the next job's energy](epilog-before-prolog-wipes-next-bill.md)
- [A job that a list found lost its first time, and paid for suspensions](found-late-misbilled.md)
- [Lists within the documented limits were refused](full-lists-refused.md)
- [A job in a gang was billed another's energy](gang-bills-others-energy.md)
- [A held array failed every reconciliation](held-array-taken-for-requeued.md)
- [A late hook undid the priority of a QOS](late-hook-undoes-qos.md)
- [A job whose end came in a late list was billed at the wrong mean](late-list-billed-at-mean.md)
- [A requeue over an hour after the end invented a run](late-requeue-invents-a-run.md)
- [A reconciliation ended running jobs](list-ends-running-jobs.md)
- [A cancelled array with a long list of tasks failed every reconciliation](long-array-blocks-lists.md)
- [One failed lookup of a user split every job's run](name-lookup-splits-job.md)
- [During an upgrade, the old leader refused every list that had shares](new-connector-shares-with-old-roots.md)
- [A run was split when its user's number became a name](number-then-name-splits-job.md)
- [An old requeue cut a job's last day](old-requeue-cuts-last-day.md)
- [One slow Slurm command held up the others](one-command-holds-up-another.md)
- [A suspended job's maximum held back the job that preempted it](preempted-jobs-maximum-binds-urgent-job.md)
- [The prolog ran `squeue`](prolog-runs-squeue.md)
- [The preview of a list of jobs showed no effect](reconcile-preview.md)
- [A refused list started its jobs](refused-list-starts-jobs.md)
- [A requeue hides a suspension or a resume](requeue-hides-suspension.md)
- [A requeue in an outage billed the time in the queue](requeue-in-outage-bills-the-queue.md)
- [With no database, a requeue hid wrong bills](requeue-without-database.md)
- [A job whose requeue was missed paid for the next job](requeued-in-outage-billed.md)
- [A requeued job paid for its slow epilog](requeued-job-pays-for-a-slow-epilog.md)
- [A job that was run again paid for its time in the queue](rerun-extends-finished-bill.md)
- [Requeueing a finished job invented a run](rerun-invents-a-run.md)
- [Some resizes got the wrong date](resizes-misdated.md)
- [A restored cluster with a silent root lost every notice of the hook](restored-cluster-loses-hooks.md)
- [A job that Slurm resumed was in no record until the next list](resumed-unseen.md)
- [A job that shrank while `slurmdbd` was down paid for the nodes that it had freed](shrink-in-a-database-outage-pays-for-freed-nodes.md)
- [A job that shrank had its new allocation spread over its old nodes](shrink-thins-the-earlier-share.md)
- [With no database, a job that shrank paid for the freed nodes](shrunk-job-overpays-no-database.md)
- [A job that shrank and was requeued paid for all its nodes](shrunk-then-requeued-pays-for-freed-nodes.md)
- [A slow `sdiag` stopped all dating](slow-sdiag-stops-dating.md)
- [`slurm off` exited "bad input" for nodes that still ran](slurm-off-called-bad-input.md)
- [A job that stayed suspended paid for the one that resumed](stacked-preemption-bill.md)
- [A job was billed for time in which it was suspended](suspension-billed.md)
- [`slurm on` failed if Slurm named thousands of nodes that are not managed](unmanaged-nodes-stall-slurm-on.md)
- [Frequent lists billed a job half of its suspension](watch-bills-suspension.md)
- [A wrapped `squeue` outlasted its deadline](wrapped-squeue.md)
- [Rows of `sacct` were believed against `squeue`](wrong-rows-believed.md)
- [With no database, a requeue hid wrong bills](requeue-without-database.md)
- [Some resizes got the wrong date](resizes-misdated.md)
- [A run was split when its user's number became a name](number-then-name-splits-job.md)
- [Requeueing a finished job invented a run](rerun-invents-a-run.md)
- [A requeue over an hour after the end invented a run](late-requeue-invents-a-run.md)
- [An old requeue cut a job's last day](old-requeue-cuts-last-day.md)
- [A requeue in an outage billed the time in the queue](requeue-in-outage-bills-the-queue.md)
- [A restored cluster with a silent root lost every notice of the hook](restored-cluster-loses-hooks.md)
- [A job that shrank and was requeued paid for all its nodes](shrunk-then-requeued-pays-for-freed-nodes.md)
- [A start notice after its requeue took the next job's energy](epilog-before-prolog-wipes-next-bill.md)
- [A suspended job's maximum held back the job that preempted it](preempted-jobs-maximum-binds-urgent-job.md)
- [With no database, a job that shrank paid for the freed nodes](shrunk-job-overpays-no-database.md)
- [`slurm on` failed if Slurm named thousands of nodes that are not managed](unmanaged-nodes-stall-slurm-on.md)
- [During an upgrade, the old leader refused every list that had shares](new-connector-shares-with-old-roots.md)
- [A suspension ended an operator's priority](suspension-drops-operators-priority.md)
