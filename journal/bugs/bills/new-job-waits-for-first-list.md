# A job newer than the backup had a gap until the first list

**Found by** a model that read the code while it fixed other bugs. With no `slurmdbd`, the time from the restore to that list was never billed.

**Cause.** The first list after a restore moved a start back only if the book had no run of the job, and a file had revived one.

**Fix.** It now does so for every job that it starts, back to the restore or to the time since which no file has a record.

**Test.** `TestAJobThatOnlyAFileHadGoesOnFromTheRestore`.
