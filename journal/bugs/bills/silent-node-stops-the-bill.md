# One silent node stopped the bill of all its job's nodes

**Found by** independent tests of bills, by a model. A job's 133 answering nodes drew 8.3 MJ, and its bill grew by 0 J.

**Cause.** A run could have 64 open questions, and one for a dead node never closes. Each resize and each change of the binding limit gave that node another.

The bound on owed regions had the same mistake. Past 256 nodes that had fallen silent at different times, it dropped the region of the nodes that still answered.

**Fix.** The bound is now 8 questions for each node, so a node holds up only itself. This is the leader's rule, and needs no new format.
From format 5 on, the book gives up the oldest owed time, and a node that the run still has goes on owing the time to come.

**Rejected,** by reasoning: giving up a silent node's time after a while. A node that was only cut off can still answer for it.

**Cost.** A node that returns catches up 8 spans at a time.

**Tests.** `TestASilentNodeCostsOnlyItsOwnShare` and `TestHundredsOfNodesFallSilentOneByOneAndReturn`. On real processes, `silent-node-stops-whole-bill`, `one-silent-node-stops-the-bill` and `dead-nodes-stop-the-bill`.
