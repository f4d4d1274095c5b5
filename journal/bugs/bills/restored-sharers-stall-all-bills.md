# Revived sharers stalled all bills

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 4,000 jobs on shared nodes were revived by a restore. 90 s after their ends, most of their time was still a gap.

**Cause.** Each question about a share looked at every revived run.

**Fix.** The index of runs by their nodes lists the revived ones apart, so a question looks only at those on its nodes.

**Tests.** `TestAQuestionLooksOnlyAtTheRevivedRunsOnItsNodes`. The script is `restored-sharers-stall-all-bills`.

**Left.** That script still failed, for [another cause](long-list-loses-its-dates.md).
