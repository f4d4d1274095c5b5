# A suspended job's maximum held back the job that preempted it

**Found by** an independent test of the clients, on real Slurm, by a model.

**How it showed.** An urgent job stayed at a scavenger job's 1.5 kW for up to 30 s (`preempted-jobs-maximum-binds-urgent-job`). 0.4.0 was right.

**Cause.** An earlier fix made a shared node keep to the lowest maximum of its jobs. Slurm runs no hook for a suspension, so both seem to run until the next list.

**Fix.** A job's range gives way to a later job of higher priority. One that an operator set does not, as that was called enforced.

**Test.** `TestAPreemptedJobsRangeGivesWayUnlessAnOperatorSetIt`.

**Cost.** A low job that does go on beside such a job can pass its partition's maximum there, as in 0.4.0.
