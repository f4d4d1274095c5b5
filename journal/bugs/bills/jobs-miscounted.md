# `usage` miscounted jobs and runs

**Found by** an independent test of bills, by a model. One job counted as two, as none, or as having a run that it never had.

**Cause.** A run was marked as a repeat once and for all, if the book then had any other run of its id.

**Fix.** From format 5 on, the marks are derived again whenever a job's runs change: the first that has any time is the job. The archive also marks a record that follows one of the same id and owner, since the book forgets.

**Cost.** An id that the same user and account reuse within 35 days counts as one job, as it does in `job show`.

**Test.** `TestAJobCountsOnceInWhateverOrderItsRunsAreLearned` and `TestAJobThatRunsAgainAfterTheBookHasForgottenItCountsOnce`; on real processes `requeued-job-counted-twice`, `late-start-counts-two-runs` and `resumed-job-counts-as-none`.
