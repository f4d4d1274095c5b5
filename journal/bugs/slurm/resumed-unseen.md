# A job that Slurm resumed was in no record until the next list

**Found** in [this journal](../bills/nodes-in-no-record.md), and by an independent test on real Slurm, both by models.

| how it showed | cause | fix | test |
|---|---|---|---|
| A job that was resumed by hand, and ended before the next list, had 15 s in no record and no gap | Slurm runs no hook at a resume, and lists left such jobs out | Lists name them as `held`. When the next has one running, or lacks it after an end notice, the time between is a run that is all gap | `TestTheTimeSinceAJobWasLastListedAsHeldIsAGap`; `resumed-by-hand`, `held-on-real-slurm` |
| With a slow node epilog, a preempted job was billed 17 of 80 node-seconds, and served as normal | A list during the epilog saw it suspended on free nodes, ended it and forgot it | A suspended job that waits only for jobs that have been completing for under 2 minutes is listed as running. Any other on free nodes counts as held | `TestAJobThatWaitsOnlyForAnEpilogIsListedAsRunning`; `resumed-after-slow-epilog` |
| Of two jobs that were preempted on one node, one came back | The second was put behind the first | All that are free are found before any starts | `TestAllJobsThatWereSuspendedOnOneNodeResume` |
| Woken nodes did not join their job if a list named more nodes than are registered | The API shortened long lists to the nodes that are on | It keeps those that are off too | `TestALongNoticeKeepsItsNodesThatAreOff`; `list-forgets-off-nodes` |

**A wrong guess.** An end notice does not show that a held job was resumed, since it may have been cancelled. Slurm leaves a cancelled one's rank at 0, so it stays in `held` and gets no such run.

**What that broke.** A job that was held in a backup got such a run from the backup to the first list after the restore, as an independent test by a model found. A list from before a recovery now gives no such run
(`TestAJobThatWasHeldInABackupHasNoGapBeforeTheRestore`, `held-restored-billed-twice`).

**Cost.** These runs were up to one period of the timer too long, until [Slurm's own times](suspension-billed.md) were used. Roots must be upgraded before the reconciliation, which sends `held`.
