# A large job that was often requeued stopped all dating

**Found by** an independent test of bills, by a model. After seven requeues of 4,000 nodes, no run was dated again.

**Cause.** One id's runs always went into one request. The roots refused it for its nodes each time, so the bookmark never moved.

**Fix.** A job's runs are divided if they fill a request. Each piece ends its period at the next run's start, and names that start, so the roots do not take the job to be over.

**Test.** `TestTheRunsOfALargeJobAreSentInPiecesThatFit`; on real processes `big-requeued-job-blocks-dating`.
