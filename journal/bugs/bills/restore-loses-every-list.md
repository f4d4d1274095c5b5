# A restore that lost every list billed a job past its end

**Found by** a model, while it fixed an earlier bug. A job of 3 s, whose end notice was lost, paid for 18.

**Cause.** A job that the first list after a restore lacks pays only until [the last list before](end-in-an-outage.md). Only the backup knew of lists, and this one had none.

**Fix.** Each copy of a running job in `jobs.db` now has the time of the last list, and what the job had drawn by then. From format 5 on, the book goes by the latest list that any file knows.
That also shortens the gap at a site with no `slurmdbd`, from the age of the backup to that of the file's copy.

**Cost.** Each copy has a second sum. The first list after 2 minutes with none has all copies renewed and written within 3 s.

**Left open.** If neither the backup nor any file knows of a list, the job pays for as long as its nodes vouch for it, as at a site that makes no lists.

**Test.** `TestAJobThatAListLacksPaysUntilTheLastListThatAFileKnew`; on real processes `restore-loses-every-list`.
