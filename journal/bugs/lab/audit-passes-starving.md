# The audit passed a job that starved

**Found by** an earlier check by a model, which read the scores of a run that had passed.

**How it showed.** The only job on `hard/lone-job` stayed near its floor for 48 s, and `reuse` "held".

**Cause.** The rule failed only a debt that lasted throughout 10 s, and the probes' cycle fed the job for 0.3 s in every 8. Jobs on slow devices were not judged at all.
The simulator had allowances of its own for rounding and for sensors, and stopped looking at the first instant that was in order.

**Fix.** A second rule, in `verify/reuse`, counts 10 s in any 20, with an allowance for each device. The first rule stays, since its allowances are smaller. The ideal is sampled
every 10 ms: a sample each 100 ms can miss every dip of a job whose period is 100 ms, and then calls its peaks owed. The simulator applies both rules with the audit's
allowances, and watches a whole window after each storm.

**A wrong guess.** We expected the seeds' tiny machines to break the new rule often. None of the first 4,000 did. Those that failed broke the first rule, which their own allowances had hidden.

**Tests.** `TestBlipsOfWattsDoNotPayADebt`, `TestAllowances`, `TestWhatIsOwedForHowLong`, `TestRightAndBrokenControllers`, and `faults/lab/audit-passes-starving.sh`.

**Cost.** An audit solves the ideal twice for each sample, and a seed plays about 22 s more.
