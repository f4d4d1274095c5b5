# Roots that started late after a restore dropped jobs

**Found by** an independent test, by a model. A job had no record if the roots started two hours after `restore --exit`.

**Cause.** The book takes the files' copies for an hour after a restore, and that hour passed with no leader to offer them.

**Fix.** From format 5 on, a break of over 5 minutes between two entries does not count towards the hour.

**Rejected,** by reasoning: having `--exit` wait for the offer. A crash at that moment would lose the copies all the same.

**Test.** `TestAnOutageDoesNotUseUpTheTimeForInheritances`, and on real processes `late-start-after-restore-drops-jobs`.
