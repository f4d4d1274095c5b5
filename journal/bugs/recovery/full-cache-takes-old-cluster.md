# A disk that was briefly full led agents back to a replaced cluster

**Found by** an independent test of recoveries, by a model.

**How it showed.** Their disk was full during a restore. After a later restart they had 190 kW under a cap of 100 kW (`full-cache-takes-old-cluster`).

**Cause.** The new epoch and roots were written to the cache once, or never.

**Fix.** Every cache file is tried again each second until it is written. That missed a disk that stays full (`lasting-full-cache-takes-old-cluster`), so a file that cannot be replaced is now overwritten in place.

**Tests.** `TestACacheThatCannotBeWrittenIsTriedAgain` and `TestACacheIsOverwrittenIfNoNewFileCanBeMade`.
