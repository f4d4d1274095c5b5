# A small job among full enclaves was never gathered

**Found by** `TestJobsAreGatheredAndStaySo` on fresh seeds, in one case of 2,600, run by a model.

**How it showed.** With `follow_jobs` and every enclave at 512 nodes, a scattered job of eight nodes stayed in three enclaves.

**Cause.** A job that is too small to found an enclave needs one with room. With none, the planner called the job done, though the same batch began to split the full enclaves.

**Fix.** The job is looked at again in later batches, as often as any other that cannot be gathered at once.

**Test.** `TestASmallJobAmongFullEnclavesIsGatheredOnceOneIsSplit`.

**Cost.** None.
