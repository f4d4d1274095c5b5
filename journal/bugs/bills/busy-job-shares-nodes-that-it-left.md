# A busy job seemed to share every node that it ever had

**Found by** an independent test of the clients, by a model.

**How it showed.** A job's nodes changed nine times a second. Tenants that had its former nodes to themselves paid 10 to 26% too little, and a late date for one of them turned 15% of the job's energy into a gap.

**Cause.** Past 64 changes, a run's oldest stays are folded into one with all their nodes. Searches for neighbours took that stay as true.

**Fix.** The run notes when it first and last had each folded node, and is a neighbour only in between. There its sharers get a gap, and no guessed share.

**Tests.** `TestABusyJobIsNoNeighbourOnANodeThatItLeftLongAgo`; on real processes `busy-job-shares-nodes-that-it-left` and `busy-job-loses-measured-energy`.
