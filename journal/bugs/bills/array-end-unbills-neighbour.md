# The end of a large array cost other jobs their energy

**Found by** an independent test, by a model. When 5,760 tasks on 30 nodes ended, a job on other nodes was billed 2.17 MJ for 2.52. [An earlier fix](crowded-node-ends-oldest-job.md) had made such a wave possible.

**Cause.** The index gave a region up once its block of 32 nodes had 4,096 recent ends, whichever nodes those had. Each end also had all older jobs on its node counted again, so the counts fell behind.

**Fix.** Only runs that overlap the region count towards that bound. A run is counted again only if it has a count or a question in the time that changed.

**Cost.** In a flood of ends, each search passes over all recent ends of its block. That counts as the turn's work.

**Test.** `TestAWaveOfEndsCostsNoJobItsEnergy`; on real processes `array-end-unbills-neighbour`.
