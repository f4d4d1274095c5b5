# A job whose requeue was missed paid for the next job

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A job was requeued while the roots were down, and another account's job took its nodes. It ran for 10 s and was billed 45 s, with no gap.

**Cause.** A requeue clears the job's times, so the next list dated no end, and the run ended with the list.

**Fix.** Slurm dates the submission anew once the job has left its nodes. The list sends that as the end of a waiting job that the roots have running, if it is later than the run's start.
Roots of 0.2.0 refuse a list with dates, and would then never end the job, so they now get the list again with only its running jobs.

**Tests.** `TestAListDatesTheRequeueOfAJobThatTheRootsHaveRunning`, `TestOnlyRootsThatKnowNoDatesGetAListWithout` and `faults/slurm/requeued-in-outage-billed.sh`.

**Cost.** One more field of `squeue`. The date follows the job's epilog. A job that has started again is [still open](both-notices-lost.md).
