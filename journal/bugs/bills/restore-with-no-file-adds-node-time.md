# A restore with no `jobs.db` can give a job too much node time

**Found by** a model that read the code, and shown on real processes. In both cases the extra time is shown as a gap, and no energy is charged for it.

**A step of the clocks** between the backup and the restore counts as time: 3,630 s for 31 (`restore-with-no-file-counts-a-step`). [A kept file has the step](restore-forgets-late-clock-step.md). With none, the roots have the same data as after an outage that was an hour longer.
The agents cannot tell either, since a node that stood still, clock and all, sees the same jump.

**A requeue** that the restore lost leaves one run, with the wait in it: 52 s for 32 (`requeue-between-restores-bills-the-queue`). It takes a job that starts again on the same nodes, and no dates from Slurm.

**Attempts.** Cutting the run where its nodes' grants left it was considered, and not built. The second start has a tag that only the lost log knew, so nothing says when the job returned. Leaving all unwitnessed time out of the node time would take each outage from every job that ran through it.

**Fix.** No program can tell these from a longer run, so lost time that no file, node or scheduler accounts for is shown as unwitnessed, and left out of node time. The cost is that a job which did run then has too few node-hours, until a scheduler dates it.
A record's stored node time is unchanged, since copies, shares and mean draws are worked out from it. Totals subtract the new field. The time stays part of the gap, so a program that takes a gap for "at least" stays right.

**Test.** `TestLostTimeIsNodeTimeOnlyWithAWitness`, and `requeue-between-restores-bills-the-queue`.

**A second cause.** The hour was then no node time, but neither were the 13 s that the job did run between the backup and the restore: it had 16 s for 29.
The first guess was that the roots must ask the agents about their clocks. They need not. An agent already leaves the skipped hour unmeasured, and its readings keep their dates.
But it dated its jobs by the leader's present clock, so they moved an hour on, into the time with no readings. They now keep their dates too (`TestAJobKeepsItsTimeWhenTheLeadersClockSkipsAnHour`).

**A step back** was worse, and had no script of its own (`BY=3600`). The book went on from the backup's time, so a job had 19 s for 32, with no gap. Its agents forgot the time that the clock went through again.
Unlike a step forward, this one can be proved: a manager's clock may stop, but it is never more than 5% fast. So each heartbeat now says how late the last leader's clock must be, and a restore begins no earlier.
The job then had 31 s for 31 (`TestARestoredBookGoesOnFromTheTimeThatManagersKnow`). If every manager has restarted too, nothing is left that knows, and the job is still shorter by the step.
