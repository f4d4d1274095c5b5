# A job that followed a long one stayed under its demand

**Found by** a study of why `lockstep-day` breaks `reuse`, by a model. After a job of 600 s, a steady parallel job on `inband` was owed 9.9% of its ranges for good.

**Cause.** The networks were shown how long a node's last job took, and kept their memory of it. Lessons last 24 to 90 s, so real lengths had never been trained.
Six other inputs grew with time too: a node's age in its job, the job's own, the times since a node was free and pinned, and the times since and until a dip.

**Fix.** A node forgets its last job, unless its device is slow and the job took under a minute. Every time that the networks are told is cut to what the lessons often had.
[Long jobs](../../long-jobs.md) has the figures.

**Test.** `TestAJobAfterALongOneGetsItsWatts`, and the script `long-job-slows-the-next`.
