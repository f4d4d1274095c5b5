# The raised floors of hung nodes counted twice

Found by an independent test of holds, by a model.

**How it showed.** Sixteen nodes hung at 2.5 kW, and their floors were raised to 2.4 kW. The other nodes lost 19 kW.

**Cause.** A hung node's setting stays in its enclave's lease, counted from its old floor. The raise was reserved on top.

**Fix.** The roots record which nodes with holds are silent above their floors. A raise of such a floor waits until the node answers, and still counts against new limits. A raised minimum is reserved at once, since a refitted device may come up with it. Taking the raise out of the lease was rejected on reading: the device still has its old floor, so the ledger would no longer cover the enclave's nodes.

**Test.** `TestAHigherFloorOfAHungNodeCostsOthersNothingUntilItAnswers`; script `floor-of-hung-nodes-counts-twice`.

**Cost.** Format 5 logs when such nodes fall silent and return. A raise that is reserved before the silence is noticed, which takes about a second, still counts twice.

**Later.** The fix also put off [the part of a raise that the kept setting does not cover](../machines/hung-nodes-floor-is-not-reserved.md).
