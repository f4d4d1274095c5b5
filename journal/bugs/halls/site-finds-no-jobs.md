# A site said that no job fits

**Found by** signing in at a site as a researcher. `job list` said to ask a hall, but `job list --since 1h` answered "no job fits", though the halls had jobs.

**Cause.** The list of reads that a site refuses lacked `/v1/runs`.

**Fix.** It is in that list.

**Test.** `TestRunningClustersJoinASiteShareItsCapAndLeave`.
