# The jobs of a long list lost their dates

**Found by** tracing what was left of [an earlier bug](restored-sharers-stall-all-bills.md), by a model.

**How it showed.** After a restore, 4,000 jobs each had a gap from the restore until the scheduler's first list, which dated their starts. With 256 jobs there was none.

**Cause.** A long list starts its new jobs in parts. The rest of the list then passes those jobs over, as it does any job that is newer than itself. A part dated a start only if the book had no run of that job, and after a restore it has one from the roots' files.
The same mistake hid a requeue from a long list, so the run before it was charged for time in which it may have been suspended.

**A wrong guess** had been that bills were still too slow. The records showed that the time was in no run at all.

**Fix.** From format 7 on, a part dates the jobs that it starts, as the whole list would. A job that was requeued stays in the list.

**Tests.** `TestAPartDatesAJobThatOnlyAFileHadFromTheRestore` and `TestALongListDoubtsTheRunBeforeARequeue`; on real processes `restored-sharers-stall-all-bills`, whose jobs now have 52 s of 54 measured, and had 39 of 52.

**Left.** The other 2 s lie between a job's last count and the restore. A file's copy is one sum, and its time is never asked for again. Counts are 2 s apart with up to 2,000 running jobs, 16 s apart with 8,192 and 64 s apart with 50,000, so that gap grows with the jobs (`copy-lacks-the-time-since-its-count`).
A copy that said up to when it was counted would let the nodes be asked for the rest. That was not built.
