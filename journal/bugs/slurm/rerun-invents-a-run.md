# Requeueing a finished job invented a run

**Found by** an independent test of the fixes to bills, by a model. With no `slurmdbd`, a job that was requeued 150 s after it had failed had 109 node-seconds for 20.

**Cause.** [An earlier fix](requeue-without-database.md) overlooked runs that had ended over 2 minutes before the last list, and took the requeue for that of a run whose notices were lost.

**Fix.** A requeue adds a run only if the book has none of the job.

**Rejected,** by reasoning: asking whether the last list had the job as ended, since a list names only so many ends.

**Cost.** If a job's second run within an hour loses both notices and is requeued before any list sees it, no record shows it.

**Left open.** A job that Slurm still has an hour after its end is no longer in the book, so its requeue still adds a run.

**Test.** `TestTheRequeueOfAJobThatEndedLongBeforeAddsNoRun`; on real processes `rerun-invents-a-run`.
