# A job's range skipped its shared nodes

**Found by** an independent test of the real programs, by a model.

**How it showed.** A maximum of 1.5 kW was enforced while 16 shared nodes stayed at 3.1 kW.

**Cause.** Rosters carried only the range of a node's foremost job.

**Fix.** A node gets the lowest maximum and the highest minimum of its jobs, and the maximum wins. A minimum that another job's maximum rules out is refused. Refusing every range on shared nodes would not cover jobs that start later.

**Tests.** `TestASharedNodeKeepsToTheRangesOfAllItsJobs`; script `job-range-skips-shared-nodes`.
