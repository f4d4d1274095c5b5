# The history shrank a restore's fall

Found by an independent test of restores, by a model.

**How it showed.** All 64 nodes were at their floors for 16 s, and the history said 48 for 3 s (`restore-shrinks-its-fall`).

**Cause.** Falls were known only by missing leases. In a recovery nodes have leases, of their floors.

**Fix.** A recovery is recorded as one fall of all nodes, and its end as their return.

**Test.** `TestARecoveryIsOneFallOfAllNodesUntilItEnds`.

**Cost.** None.
