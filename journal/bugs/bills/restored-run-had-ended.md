# Two records were wrong after a recovery

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A job was suspended and resumed after the backup, and ran on through a restore with `jobs.db` put back. All that it drew afterwards was in no record and no gap. And after `--create --accept-loss`, `usage` named no lost period.

**Cause.** The restore brought back the first run under its key, and of two records of one key only one is kept. A cluster that is created again was taken for one with no past.

**Fix.** A record that spans a recovery carries its part after it. A root that also has a true end of that key, from before the recovery, keeps both as separate runs. A cluster that is created again notes all the past as missing.

**Not done.** Opening a new run when the root's own file has the old one is simpler. But often only one root has its file back, so the roots would bill the same energy under two keys.

**Tests.** `TestARestoredRunThatHadEndedGoesOnAsAnother` and `TestAClusterThatIsCreatedAgainNamesThePastAsLost`; on real processes `restore-requeued-unbilled` and `recreate-hides-lost-jobs`.

**Cost.** Such a record is twice as large.
