# A young run's copy kept dates from earlier time

**Found by** an independent test of [the fix for young jobs](young-job-lost-in-a-crash.md), by a model. That fix had made it likelier. The time from a resumption to the list that saw it got no energy after a restore.

**Cause.** Dates add nothing before the newest kept copy, which may have paid for that time. A copy of no length counted too.

**Fix.** Such a copy has paid for nothing, and sets no bound once the book has its run.

**Test.** `TestACopyOfNoLengthLeavesEarlierTimeOpenToDates`; on real processes `young-copy-blocks-dates`.

**Still open.** `young-copy-blocks-dates` failed once more on a busy host. A guess: the copy was made a moment after the run began, and so had a length.
