# Shares stayed a step off on a flat load

**Found by** an independent test of the leases, by a model.

**How it showed.** Under most caps, some of 256 equal nodes stayed 19 W from the others for good. Where each 4-node circuit had one node in each enclave, up to 0.95% of the cap stayed unused.

**Cause.** Shares follow the level in steps, which are aligned to a level that has stood for a second. But that level had been found with the old steps. The aligned shares had another sum, so the level moved again, and
some nodes took a whole step. Within an eighth of a step they were left there. A circuit's part of one node has no other nodes to even that out, and stayed up to a step under its budget.

**Fix.** Aligning finds the levels of the pool and of all within it as if there were no steps, and then puts a step at each. Any level that has moved is aligned again once it stands.
Under a swinging load no level stands, and small circuits still left up to 0.51% of the cap owed in six runs. So a circuit whose steps leave more than its slack unused is aligned at once. That made it at most 0.38%, with fewer writes.

**Tests.** `TestAFlatLoadGetsEqualShares`, `TestSmallCircuitsThatSpanEnclavesUseTheirLimits`, `TestASmallCircuitUsesItsBudgetThoughNoLevelStands`, and the scripts `unequal-flat-shares` and `small-spanning-circuits`.

**Cost.** A small change of the level that then stands for a second writes every throttled node once.
