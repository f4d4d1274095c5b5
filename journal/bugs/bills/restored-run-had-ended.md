# Two records were wrong after a recovery

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A job was suspended and resumed after the backup, and ran on through a restore with `jobs.db` put back. All that it drew afterwards was in no record and no gap. And after `--create --accept-loss`, `usage` named no lost period.

**Cause.** The restore brought back the first run under its key, and of two records of one key only one is kept. A cluster that is created again was taken for one with no past.

**Fix.** A record that spans a recovery carries its part after it. A root that also has a true end of that key, from before the recovery, keeps both as separate runs. A cluster that is created again notes all the past as missing.

**Not done.** Opening a new run when the root's own file has the old one is simpler. But often only one root has its file back, so the roots would bill the same energy under two keys.

**Tests.** `TestARestoredRunThatHadEndedGoesOnAsAnother` and `TestAClusterThatIsCreatedAgainNamesThePastAsLost`; on real processes `restore-requeued-unbilled` and `recreate-hides-lost-jobs`.

**Cost.** Such a record is twice as large.

## Later finds

**A second restore doubled a bill** (60 Wh for 29, in `second-restore-doubles-bill`). `job end` between the restores was suspected, but is not needed. The first restore put the ended job back into grants, and the second took those grants as proof that it had run on. Now an agent counts nothing more for a job that has once left it idle. A first try looked for the idle time only within the span asked, and still billed 62 Wh; probably the lost time was asked for in parts. The price: a node that left a run, idled and rejoined it is a gap in the time that a restore loses. Not covered: a node that went straight to another job, which looks like a guest.

**After a crash of all roots, a job newer than the backup loses its tail** (20 and 22 s recorded of 38, in `crash-and-restore-hide-a-gap`). Its record ends where the copy in `jobs.db` does. Nothing says whether it ran on, and a later end would add node-hours to jobs that had ended. [One rule](witnesses-of-lost-time.md) has since fixed both, and replaced that for idle nodes.
