# A late share did not reach an old job's earlier sums

**Found by** an independent test of the clients, by a model.

**How it showed.** After an outage of 8.5 minutes, a neighbour paid up to 57% too much, with no gap.

**Cause.** A late share was ignored for any sum that began over ten minutes before, and old sums span minutes.

**Fix.** It applies to all of its time. What agents no longer remember of that is a gap.

**Tests.** `TestAnOldJobsShareIsCorrectedForTenMinutes`; on real processes `old-job-keeps-its-old-share`, which was right to 0.04% when it was run by hand. It takes 11 minutes, since the bug needs a job that is ten minutes old.
