# Lists within the documented limits were refused

**Found by** an independent test of bills, by a model. With four jobs taking turns on each of 9,600 nodes, or with 10,000 jobs and their dates, every list got 400.

**Cause.** Suspended jobs' nodes counted against the limit for one change. And the screen before the parser took each object for a job, dates too.

**Fix.** Suspended jobs may name each node eight more times. The screen allows three objects for each job, and the jobs are counted exactly after parsing.

**Cost.** A scheduler's malformed list can make the parser take three times the memory that it could before.

**Test.** `TestAListMayHaveEightSuspendedJobsOnEachNode` and `TestAListsDatesDoNotCountAsJobs`; on real processes `suspended-jobs-block-every-list` and `list-under-limit-refused`.
