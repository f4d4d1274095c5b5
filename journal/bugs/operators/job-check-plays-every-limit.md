# `job check` took no days, and played every coming limit

**Found by** an independent test of limits, by a model. `--for 2d` was refused. Under 100 later limits, a check at 250,000 nodes took a core for 80 s.

**Cause.** Only the flags of limits read days. The model was played twice for each limit's start.

**Fix.** Every length on the command line is read alike. A start is played only if no other time has a ceiling as low, with the same limits on the job's circuits and none lower on the rest.

**What is left.** Limits on 100 different circuits of one job are still played one by one. The large case was not timed again.

**Tests.** `TestALengthMayBeInDays` and `TestAJobCheckPlaysOnlyTheLimitsThatMayBeItsWorst`.
