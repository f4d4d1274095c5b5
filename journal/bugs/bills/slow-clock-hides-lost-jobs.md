# One slow clock at a restore hid the time that was lost

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** One root's clock was an hour behind during a restore. `usage` then lacked a job from after the backup, and named no lost period (`faults/bills/slow-clock-hides-lost-jobs.sh`).

**Cause.** A new `jobs.db` lacks all time until it was made, and that was read from the root's own clock, before any other had been heard. So that root seemed to lack nothing
after the backup, and the others believed it.

**Fix.** The period now lasts until the first entry that the root applies, by the majority's time. A backup's own date, which the same test saw come from the leader's clock, goes by that time too.

**Tests.** `TestARestoreNamesTheTimeThatItLostThoughItsFileWasMadeUnderASlowClock` and `TestABackupIsDatedByTheRootsAgreedTime`.
