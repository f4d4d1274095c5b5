# A parallel job whose demand rose stayed down for good

**Found by** a test of drawn jobs with rising demands, by a model. On `bmc` and `gpu`, 18 of 300 files broke `reuse`, and a job lacked up to half its range to the end of its run.

**Cause.** A rise only makes a throttled job's nodes wait longer. Most of them read as free and about 1% under their settings, just as when the job has enough.
The networks had no reason to raise it, and a probe of its pinned nodes only made others the slowest.

**Fix.** Such a job is raised as a whole every 8 s, and further while its draw follows. [Trials](../../trials.md) has the design, its cost and what is left.

**Test.** `TestAParallelJobWhoseRiseIsHiddenGetsItsWatts`.
