# Roots disagreed on a job's nodes after an upgrade

**Found by** the simulator, whose last check compares each root's state with the log's.

**How it showed.** After the switch to format 4, four roots recorded a job on `n[1-3]`, and the fifth on `n[2-3]`. The job had lost `n1` before the switch, and the fifth root had been cut off.
Jobs' ranges and entries applied beside the loop were suspected, wrongly. Comparing the snapshots showed one differing byte.

**Cause.** A job keeps lost nodes in its list in memory until they are half of it. A snapshot leaves them out. That was harmless while each root kept its own records, but the switch copied the list into the replicated bills.

**Fix.** A bill names only the nodes that the job still has.

**Tests.** `TestAJobThatHasLostANodeIsRecordedAlikeWithOrWithoutASnapshot`.

**Cost.** None.
