# A quick restore showed a second fall, and a return that never happened

**Found by** a model that read the history in a browser, after a restore that began 1 s after the roots died.

**How it showed.** A second fall, "for about 3.3s", lay inside the recovery's 37 s at the floors. "204 of 256 nodes answer again" was dated at the confirmation, though all had answered for half a minute.

**Cause.** Nodes report each lapse of their leases, and one counted as told only if a fall was dated near it. The old roots' leases ran out after the recovery's fall was dated.
The end of a recovery used the words for nodes that come back. And a return was told at the first look that had fewer than 64 silent.

**Fix.** A lapse that meets a recovery's time at the floors is part of that fall. The end of a recovery has its own words. Any other return waits until all nodes answer, or no more have for 1.5 s.

**Not a bug.** Idle nodes were also said to be throttled during a recovery. With a demand of 900 W under floors of 1.2 kW, none is. A node that draws exactly its floor reads like a busy one that is held there,
and a recovery has no watt to test it with. It may count as throttled, since a job that nobody announced should not look well.

**Test.** `TestARecoveryIsOneFallOfAllNodesUntilItEnds` and `TestAReturnWaitsForTheNodesThatAreStillComingBack`.
