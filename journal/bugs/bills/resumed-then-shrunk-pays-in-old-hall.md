# A job that was resumed and then shrank out of a hall paid there

**Found by** an independent test of the fixes to bills, by a model. It paid 79 node-seconds for 14.

**Cause.** Each list added the growth of the job's total on its old nodes. The rows of `sacct` did not take that back: a run that dates add names the other hall's nodes too, which then pass for removed ones.

**Fix.** The lists [no longer add that time](shrunk-then-suspended-pays-in-old-hall.md). Having `sacct` cut it afterwards was not tried, since such a cut once [wiped a whole bill](shrunk-out-of-hall-wipes-bill.md).
So an added run still names the other hall's nodes. By the code, its job may pay from a later resize until the next list; that was not run.

**Test.** `TestAJobThatIsResumedAndThenLeavesPaysUntilItLeft`; on real processes `resumed-then-shrunk-pays-in-old-hall`.
