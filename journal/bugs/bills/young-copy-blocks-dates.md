# A young run's copy kept dates from earlier time

**Found by** an independent test of [the fix for young jobs](young-job-lost-in-a-crash.md), by a model. That fix had made it likelier. The time from a resumption to the list that saw it got no energy after a restore.

**Cause.** Dates add nothing before the newest kept copy, which may have paid for that time. A copy of no length counted too.

**Fix.** Such a copy has paid for nothing, and sets no bound once the book has its run.

**Test.** `TestACopyOfNoLengthLeavesEarlierTimeOpenToDates`; on real processes `young-copy-blocks-dates`.

**That was too narrow.** The script failed once more on a busy host. A request is dated a moment before its entry, so the copy can have a length of a millisecond.
And on a real machine some job's copy is always hours long, and set the bound for all jobs.

**Second fix.** From format 6 on, no copy sets the bound once the book knows its nodes. A run that dates add yields to it there, as to a reopened record, and pays elsewhere.
A copy of a job that has changed its nodes still sets it. The test is `TestARunBeforeACopyPaysWhereThatHasNot`.
