# A job between two restores was never billed

**Found by** an independent test of bills, by a model. The first restore was not confirmed, so Slurm's token was refused. A job that ran until the second had no record, and no lost period covered it.

**Cause.** After a restore, dates could add runs only [since the roots' files stopped](restore-hides-runs-in-outage.md). Those had followed the log between the restores.

**Fix.** Runs can now be added since the newest record that any file has. Copies of running jobs count as records, unless the backup has those jobs.

A job that ran unannounced before that record was [another bug](job-before-a-kept-record-is-never-billed.md).

**Test.** `TestARunSinceTheNewestKeptRecordIsCharged`; on real processes `job-between-restores-is-never-billed`.
