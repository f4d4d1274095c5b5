# A replaced root's file lacked the limits' proofs

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** After a restore that kept only a replaced root's `jobs.db`, `limit show` knew no limit from after the backup (`faults/recovery/replaced-roots-lose-proof-of-limit.sh`).

**Cause.** A file got only the proofs of the entries that its root had applied. Those that it heard from other roots stayed in memory.

**Fix.** It writes those too, and asks for them again after each snapshot that it catches up from.

**Test.** `TestARootThatCatchesUpFromASnapshotWritesTheProofsThatItMissed`.
