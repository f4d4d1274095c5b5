# An idle node of a job kept watts for good

**Found by** `TestPartSeeds`, at seed 480000000004, once nodes forgot their last jobs. A node that drew its floor kept 200 to 400 W that others were owed.

**Cause.** Its job's nodes in other enclaves wanted nearly all their ranges, and it followed them. The guard for idle nodes covered only those with no job.

**Fix.** On devices that are not slow, it also covers a node of a job that has idled for a whole cycle. Of 200 seeds from 480000000000, 4 then broke `reuse`, against 7.

**Test.** `TestAnIdleNodeOfAJobHoldsFewWattsWhateverTheNetworksSay`.
