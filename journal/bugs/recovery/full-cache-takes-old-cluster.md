# A disk that was briefly full led agents back to a replaced cluster

**Found by** an independent test of recoveries, by a model.

**How it showed.** Their disk was full during a restore. After a later restart they had 190 kW under a cap of 100 kW (`full-cache-takes-old-cluster`).

**Cause.** The new epoch and roots were written to the cache once, or never.

**Fix.** Every cache file is tried again each second until it is written. A process that stops before there is room still has the old value.

**Test.** `TestACacheThatCannotBeWrittenIsTriedAgain`.
