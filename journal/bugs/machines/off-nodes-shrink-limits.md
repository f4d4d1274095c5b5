# Nodes that were off did not count as registered

**Found by** an independent test of the limits, by a model.

**How it showed.** With all of 12,000 nodes off, the `node on` for them was refused: "one change may name 10000". `backup` said that its file held 0 nodes.

**Cause.** Both used the count of nodes that are on.

**Fix.** Both add those that are off.

**Test.** `TestNodesThatAreOffCountTowardsTheLimitsOfARequest`.

**Cost.** None.
