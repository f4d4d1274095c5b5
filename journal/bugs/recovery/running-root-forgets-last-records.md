# A running root forgot its last records

**Found by** an independent test of damaged records, by a model.

**How it showed.** After a bit flipped in the newer meta page, `usage` exited 0 with one job of two (`faults/bills/running-root-forgets-last-records.sh`).

**Cause.** Bbolt falls back on the older meta page at each transaction. Both were checked only at the start, and hourly.

**Fix.** [Every page is watched](flipped-bit-eats-running-root.md), the meta pages too. A file that is sound but has gone back to earlier records, as when an old copy is written over it, counts as damaged.

**Tests.** `TestARunningRootDoesNotFallBackOnAnEarlierWrite`.
