# An earlier crash lost a limit's proof from the file

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** The roots were killed soon after a limit. After a later clean stop and a restore, `limit show` knew no such limit (`faults/recovery/old-crash-loses-proof-of-limit.sh`).

**Cause.** Proofs were written only every 30 s, but records at once. A restart skips the entries before the last record.

**Fix.** Every write of the file takes the proofs along.

**Test.** `TestNoRecordIsWrittenBeforeTheProofsThatPrecedeIt`.
