# A rising load passed a stuck device

**Found by** an independent test of real machines, by a model.

**How it showed.** 16 devices were stuck at 3.1 kW. Under a load that warmed up over 20 s, `node test` said that all had passed.

**Cause.** A draw near the setting for 0.25 s counted as held back, and the load went through that setting on its way up.

**Fix.** The agent steps the device down to its floor and back, and the draw must follow both steps. See [the decision](../../one-rule-for-a-test.md).

**Cost.** A test takes two more writes, and about three times as long.

**Tests.** `TestOnlyADrawThatFollowsBothWaysCompletesAProof`, `TestAStuckDevicePassesNoTestUnderALoadThatSweepsThroughItsSettings`; script `rising-load-passes-a-stuck-device`.
