# A crowded job paid for nodes that it had given up

**Found by** an independent test of the fixes to bills, by a model. It had 197 node-seconds for 123.

**Cause.** [An earlier fix](crowded-jobs-lose-their-bills.md) kept all the nodes that such a job lost.

**Fix.** It keeps only those that the list still names.

**Test.** `TestACrowdedJobDoesNotPayForTheNodesThatItGivesUp`; on real processes `crowded-then-shrunk-pays-for-freed-nodes`.
