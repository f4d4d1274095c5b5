# After a restore, a job that had ended was taken to have run on

**Found** as `restore-bill` failed in 2 runs of 7.

**How it showed.** A job of 10 s paid for 31.8 s: its own time, and all from the restore until it was cleared away.

**Cause.** The nodes' word on a revived run comes with their answer for the last piece of the lost time. A checkpoint can make that piece short, and an outage leaves it with no grant at all. An agent then passed over the grants that had named other jobs, since they lay before the piece, but not over the still older ones that had named the run.

**Fix.** Any later grant that names another job, or none, says that the node has left the run.

**Test.** `TestASpanThatNamesAJobCountsOnlyWhileGrantsDid`; on real processes `outage-revives-ended-job`, which stops the manager too and so needs no luck.
