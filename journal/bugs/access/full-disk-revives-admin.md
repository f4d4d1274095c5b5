# A full disk lost the note of a revocation

**Found by** an independent test of recoveries, by a model.

**How it showed.** The first admin token was revoked while the cluster directory had no room, and later confirmed a restore (`full-disk-revives-admin`).

**Cause.** Each root tried the note once.

**Fix.** It falls back to an empty note, which needs no block, and tries again each second. A note of the valid tokens that cannot be replaced is deleted.

**Test.** `TestARevocationThatCannotBeNotedIsTriedAgain`.
