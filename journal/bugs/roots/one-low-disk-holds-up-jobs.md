# One root's full disk held up all jobs for five minutes

**Found by** a run of all scripts, by a model.

**How it showed.** `records-disk-full` ends 30,000 jobs and then fills one root's disk. Every later list was refused.

**Cause.** Notices that start jobs wait while the book is flooded and any root's disk is nearly full. Since the book [keeps ended runs for five minutes](../bills/months-end-forgets-uncounted-jobs.md), that wait was as long, and such a root was worse than a dead one.

**Fix.** They wait only if the roots whose disks have room are no majority. At worst the other root's log fills, and it drops out until it has room.

**Test.** `TestALowDiskHoldsJobsUpOnlyIfTheOtherRootsAreNoMajority`; on real processes `records-disk-full`.
