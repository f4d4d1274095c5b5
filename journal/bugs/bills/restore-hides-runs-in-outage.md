# A restore hid the time that jobs had run in the outage

**Found by** an independent test of restores, by a model. A job of 42 s had 12 s, and no gap.

**Cause.** No run could be added before the recovery, since a kept file might have a record of it.

**Fix.** Once the roots have compared their files, the leader logs since when none has a record. From format 5 on, runs can be added and charged from that date.

**Cost.** If a newer `jobs.db` is put back only after Slurm has dated that time, a run in it may have two records.

**Test.** `TestARunThatBeganInAnOutageIsCharged`; on real processes `restore-hides-runs-in-outage`.
