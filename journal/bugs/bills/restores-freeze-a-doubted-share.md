# A second restore froze a bill that the first had left short

**Found by** billing seeds with two or three restores.

| Seeds | Cause | Fix |
|---|---|---|
| 980000042, 163 and 234 | A revived job keeps its stakes while it may still run, so its neighbour paid half, with no gap. Dates would have put that right, but the next restore kept the record as it was | A record moves as much time into its gap as such a neighbour's share may be worth. So does a running job's copy, until the first list. Each list has those records saved again whose doubt has ended |
| 980000030 | Dates joined two runs of a job. The emptied one was saved at once, and the longer one a second later, when it had been counted. A restore between them lost 22 s | A record that gives up time is saved in one entry with those of its job that have grown |

**Rejected.** Counting the doubted time as a gap would drop energy that is surely owed, and ask the agents again after every restore. Saving all of a job's changed runs early made seeds 980000018 and 106 read a kept record before it was corrected.

**Cost.** After a restore, a sharer that ends before the scheduler's first list has a gap until that list. Saving a sharer's record after a restore looks at its revived neighbours.

**Tests.** `TestAShareBesideAJobThatMayHaveEndedLeavesAGapForTheRest`, `TestARunThatTakesAnothersTimeIsSavedAlongWithIt`, and seed 980000163.

## Still open

Of the 560 seeds from 980000000, 14 failed before and 10 fail now. Nine of those failed before too. Any change of the policy draws other stories.

| Seeds | What was seen |
|---|---|
| 259, 390 and 558 | A record or a copy was made beside a sharer whose end notice seems to have been lost. A restore kept it, and the later date of that end corrected nothing |
| 070 on an earlier commit, and probably 354 | No file had the job's start, so dates cannot add its earlier time, and that has no gap |
| 534 | After one restore across a month's end, dates lengthened a file's piece of a job over the job's whole run. The job shared its nodes with itself, and its guest paid too little |
| 299 | Dates joined a run with one whose end was guessed, and left 2 s before the month's end to neither |
| 342, 378, 511 and 559 | Not traced |
