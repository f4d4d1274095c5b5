# A suspended job's maximum held back the job that preempted it

**Found by** an independent test of the clients, on real Slurm, by a model.

**How it showed.** An urgent job stayed at a scavenger job's 1.5 kW for up to 30 s (`preempted-jobs-maximum-binds-urgent-job`). 0.4.0 was right.

**Cause.** An earlier fix made a shared node keep to the lowest maximum of its jobs. Slurm runs no hook for a suspension, so both seem to run until the next list.

**Fix.** A job's range gives way to a later job of higher priority, until a list names that one. One that an operator set does not, as that was called enforced.

**Test.** `TestAPreemptedJobsRangeGivesWayUnlessAnOperatorSetIt`.

**Cost.** A low job that does go on beside such a job can pass its partition's maximum there until the next list. Format 5 gains `Job.Preempts`.

**What failed.** The first version went by the revisions of the two starts, and had no end. An independent test of it, by a model, showed that a repeated start turned it round (`repeated-start-lifts-a-guests-maximum`), and that lists changed nothing (`listed-sharer-passes-its-maximum`). `TestARangeHoldsAgainOnceAListShowsThatBothJobsRun` covers both.
A second such test found that with no scheduler no list ever ends it (`no-list-ends-a-sharers-grace`). So it applies only to a scheduler's start, in a cluster that has had a list (`TestWithNoListsARangeGivesWayToNoJob`).
