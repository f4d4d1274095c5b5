# A requeue over an hour after the end invented a run

**Found by** a model that read the code while it fixed other bugs. With no `slurmdbd`, a finished job that was requeued got node time since the last list.

**Cause.** [A requeue adds a run](rerun-invents-a-run.md) if the book has none of the job, and the book forgets runs after an hour.

**Fix.** `jobs.db` keeps them for 35 days. It gives such a run no time if it has an earlier one of the same job.

**Rejected.** Going by `MinJobAge`, since the book also forgets early when many jobs end.

**Cost.** A job's second run is in no record if it loses both notices and is requeued before any list sees it, however long after the first.

**Test.** `TestARequeueAddsNoTimeToAJobWhoseRunOnlyTheArchiveHas`.
