# A restore of many jobs revived them again and again

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 12,000 jobs had started since the backup. Their gaps grew past their lengths, and what they had drawn before the restore came and went.

**Cause.** A revived run counts as ended, so the book forgot those past 10,000. The roots' files then offered them again.

**Fix.** A revived run stays while the files offer it. If the book has no room even so, it revives no more.

**Tests.** `TestARevivedRunIsNotRevivedAgainOnceItIsForgotten`; on real processes `restore-of-many-jobs-never-settles`.
