# A silent hall's nodes vanished at a site's election

**Found by** an independent test of halls, by a model (`silent-halls-nodes-vanish`). The new leader said that all 64 nodes answered, of 128.

**Cause.** Only the leader's memory had the count.

**Fix.** The site's log keeps a census of each hall.

**Test.** `TestASitesNewLeaderKnowsASilentHallsNodesAndSensors`.
