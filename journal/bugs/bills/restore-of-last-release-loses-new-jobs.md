# Restoring a backup of 0.3.0 lost the jobs that had started since

**Found by** an independent test of upgrades, by a model. A job with 2 MJ had no record, though every `jobs.db` was kept.

**Cause.** A copy of format 3 counted only for a run that the book already had.

**Fix.** If the book began with a restore, such a copy revives its run. It has no length, so it gets the time that was measured on the average node.
`old-backup-drops-energy-since-upgrade` needed no change: [an earlier fix](kept-file-lacks-older-jobs-energy.md) had mended it.

**What failed.** The job first came back 80 J short. 0.3.0 had scaled each tally from its node's clock to the root's, and the conversion now does so too.

**Test.** `TestAFileOfFormat3RevivesAJobThatItsBackupLacks`; on real processes `restore-of-last-release-loses-new-jobs`.
