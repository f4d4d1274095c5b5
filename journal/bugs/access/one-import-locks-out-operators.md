# One import locked out all operators

**Found by** an independent test of access, by a model.

**How it showed.** After a refused import of 7 MiB, other tokens got 429 for 26 s (`faults/access/one-import-locks-out-operators.sh`).

**Cause.** The whole of one caller's overdraft was charged to the shared bucket.

**Fix.** What a call has beyond the burst holds up only its own token, and other calls of that size.

**Tests.** `TestOneCallersOverdraftShutsOutOnlyOtherOverdrafts`.
