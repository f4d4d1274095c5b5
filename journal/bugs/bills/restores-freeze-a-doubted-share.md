# A second restore froze a bill that the first had left short

**Found by** billing seeds with two or three restores.

| Seeds | Cause | Fix |
|---|---|---|
| 980000042, 163 and 234 | A revived job keeps its stakes while it may still run, so its neighbour paid half, with no gap. Dates would have put that right, but the next restore kept the record as it was | A record moves as much time into its gap as such a neighbour's share may be worth. So does a running job's copy, until the first list. Each list has those records saved again whose doubt has ended |
| 980000030 | Dates joined two runs of a job. The emptied one was saved at once, and the longer one a second later, when it had been counted. A restore between them lost 22 s | A record that gives up time is saved in one entry with those of its job that have grown |

**Rejected.** Counting the doubted time as a gap would drop energy that is surely owed, and ask the agents again after every restore. Saving all of a job's changed runs early made seeds 980000018 and 106 read a kept record before it was corrected.

**Cost.** After a restore, a sharer that ends before the scheduler's first list has a gap until that list. Saving a sharer's record after a restore looks at its revived neighbours.

**Tests.** `TestAShareBesideAJobThatMayHaveEndedLeavesAGapForTheRest`, `TestARunThatTakesAnothersTimeIsSavedAlongWithIt`, and seed 980000163.

## Afterwards

Ten of the 560 seeds from 980000000 still failed. [Their causes](kept-records-stay-frozen.md) led to another design, which also replaced the moving of time into the gap.
