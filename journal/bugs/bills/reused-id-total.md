# A job's total had another owner's energy

**Found by** an independent test of the clients, by a model.

**How it showed.** After ids began again, `job show` gave Bob a total that was 96% an earlier job of Ana (`reused-id-total`). The JSON and `usage` were right.

**Cause.** The text added up all runs under the id.

**Fix.** Only runs that may be the same owner's count, by the rule that the state uses. The others are listed as `another job`, with their owner.

**Test.** `TestAJobsTotalLeavesOutAnotherOwnersRuns`, seen to fail.

**Cost.** None.
