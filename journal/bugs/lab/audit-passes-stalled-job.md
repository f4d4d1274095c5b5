# The audit passed a parallel job that had stalled

**Found by** an independent test of reuse, by a model.

**How it showed.** A job ran at a fifth of its speed for up to 51 s, and the audit said "reuse held" with `owed_job_pct` 0.00 (`audit-passes-stalled-parallel-job`).

**Cause.** A node at a barrier demands only `wait`. A debt is taken from the lowest ideal of the last seconds, so one instant at which most nodes waited cleared it.
One synchronous job also turned the first rule off for every other job, for the whole run.

**Fix.** Such a job is also judged by an ideal in which each node demands what it would at the job's lowest work clock. If a circuit holds some nodes back, the others are due what keeps pace.
The first rule now leaves out only that job, and the machine's sum while it runs.

That ideal is solved once, with no node of any job waiting. A solution for each job would be stricter, but their sum can pass the cap, and each sample would cost a solution for every job. We did not try it.

**Tests:** `TestAStarvedJobIsOwedThoughItsNodesWait`, `TestAJobIsOwedOnlyWhatKeepsPaceWithItsCircuit`, `TestASynchronousJobTurnsNoRuleOffForOthers`.

**Cost.** A third solution in each sample while a synchronous job runs. Its time was not measured.

**What it still cannot see.** A job is judged by its sum, against a share of its ranges. So it may stall unnoticed if one node starves, or if all that it wants is within its allowance.
A simulated job that wanted 1.4 kW a node lost 94% of its work, and was owed only 9.9%. Read `work_lost_pct` too.
