# A crowded node ended its oldest job

**Found by** an independent test, by a model. When 32 jobs of one core joined a job on its node, it was billed 19 s of 46, with no gap.

**Cause.** A node kept 32 jobs, to bound what lost end notices leave behind. Real nodes have more cores than that.

**Fix.** From format 5 on, a node keeps 512 jobs, of which 32 may have other nodes too. The cost that the bound guards against comes from wide jobs.

**Rejected,** by reasoning: 512 jobs of any size, since a look at each job of each node would then take 16 times as long.

**Left open.** This moves the bound past the usual number of cores, and does not remove it. Past either number, the oldest job still loses the node with no gap.

**Test.** `TestAJobOnEachCoreEndsNoOlderJob`, and on real processes `crowded-node-ends-oldest-job`.
