# A restore lost the proof of a limit

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A limit came and went after the last backup. After a restore that kept `jobs.db`, `power` still had those seconds, and `limit show` knew no such limit (`restore-loses-proof-of-limit`).

**Cause.** A limit's spells and tallies were only in the replicated state.

**Fix.** Each root also writes every tally, with its spell, to its `jobs.db`. After a recovery the roots exchange those, and the leader puts them back through the log, so the next backup has them.
If the backup brings back a limit that had since been changed or removed, the lost spells stand for their time, and the backup's form counts from the recovery on.
A period that spans a recovery gets a second tally, so that the file's copy can replace the first whole.

**Not chosen.** Reading `limit show` from the file would need the proofs in its feed, in backups and in the count of records that makes a root whole.

**Cost.** A new kind of entry, in format 5. As with the draw, a crash loses up to 30 s of the copy. A kept file must turn up within an hour of the restore.

**Tests.** `TestProofsCorrectTheLimitsOfABackup` and `TestARestoreKeepsALimitsProofIfOneRootKeptItsFile`.
