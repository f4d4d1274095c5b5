# A pulled blade could not be switched off

**Found by** an independent test of Redfish, by a model.

**Seen.** `node off` was refused for good, and 2.25 kW stayed reserved.

**Cause.** The BMC's 404 counted as an answer, so the agent went on speaking for the node.

**Fix.** Only a read of the limits is an answer.

**Tests.** `TestANodeIsCountedThroughEachStormAndCappedAfterIt`, and the script `pulled-blade-cannot-be-off`.
