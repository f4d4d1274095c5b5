# A restore dropped energy that a list had vouched for

**Found by** a model that read the code while it fixed other bugs. A job that ended in the outage, with no date from Slurm, lost its energy since an earlier list than the last.

**Cause.** Such a job pays until [the last list that a file knows](restore-loses-every-list.md). The files learned of a list at once only after 2 minutes with none, and otherwise up to 40 s late.

**Fix.** Every list renews the running jobs' copies and has them written, unless one did so in the last 10 s.

**Cost.** With a list every 30 s, the copies are written twice as often.

**What stays a gap.** The time after that list. The job's end notice may have been lost at any moment of it, as with no restore.

**Test.** `TestARestoreBillsNoTimeAfterALostEndNotice`, whose case "only a file has it" had expected no energy at all; on real processes `restore-drops-listed-energy`.
