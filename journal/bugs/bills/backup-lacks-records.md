# A backup without its records replaced a good one

**Found by** an earlier check, recorded histories under load, and a trial of other tests' leads, all by models.

**How it showed.** `backup` and `usage` exited 0 with records missing: after the leader's `jobs.db` was damaged, when its disk was full, and when a root that had been cut off was elected. A flipped bit in a
backup's gzip comment made `restore` skip all its records. After a restore, jobs were missing with no note.

**Cause.** "I have copied the others" was a flag in memory, set once. It outlived the file, and said nothing of later cuts. A failed write was only logged.

**Fix.** The flag is gone. The leader reads the other roots' feeds when it is asked, and needs a majority (`Keeper.Gather`). Each archive also lists the periods that it may lack (`lack.go`): all the past for
a new file, the time since a backup, or entries of the log that its root skipped. Copying another archive leaves what both lack. Nothing is answered while a root that may have those jobs is unread. What
no root has is named by `usage`. If that is all the past and a file was damaged, answers fail until an operator acts. A backup's header is checked against what follows it.

**Tests.** Those of `joblog/others_test.go`, in virtual time, and `TestNoFlippedBitChangesWhatAFileHolds`; on real processes `records-damaged`, `records-disk-full`, `cut-root-backup`, `cut-root-leads` and
`backup-comment-flip`.

**Not done.** Resetting the flag with the file would mend one script. A majority alone is not enough either: two empty roots would answer for a third that is down. Failing for ever after a restore would
get the nightly backup switched off.

**Cost.** `usage`, `backup` and `job show` of an ended job call the other roots, and wait 0.3 s more while one is paused. They fail while the leader's disk is full.
