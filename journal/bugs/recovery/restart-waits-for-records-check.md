# A restart waited for the check of all records

**Found by** an independent test of restarts, by a model.

**How it showed.** With 1,400,000 records and one root down, a restart of 1.8 s put every node at its floor (`faults/roots/restart-waits-for-records-check.sh`).

**Cause.** A root checked all of `jobs.db` before it took part.

**Fix.** At its start it checks and reads only the buckets that say how far the file has come. The first use checks the rest, beside the loop.

**What lost.** Reading with no check would let a damaged page stop the root.

**Cost.** None.

**Tests.** `TestAStartLeavesTheCheckOfTheRecordsToTheFirstUse`.

**Left.** A file from before format 4 is still checked first.
