# A watching second machine counted as a floor

**Found by** an independent test of the real programs, by a model.

**How it showed.** A node rebooted at another address, with a guard that only watches. The machine drew 7.74 kW under a cap of 7 kW, for good.

**Cause.** The leader recorded an unguarded machine as overdrawn only if it had its node's lease.

**Fix.** It does so for every machine under the name of a node that is meant to obey.

**Tests.** `TestASecondMachineThatOnlyWatchesCountsAtItsHighestSetting`; script `watching-spare-counts-as-a-floor`.
