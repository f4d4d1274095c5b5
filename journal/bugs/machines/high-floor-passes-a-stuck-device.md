# A high floor passed a stuck device

**Found by** an independent test of BMCs, by a model.

**How it showed.** With floors of 2.9 kW, `node test` passed a BMC that ignored its limit.

**Cause.** The test's setting was the hardware's highest, at which a stuck device reads its setting too.

**Fix.** Being at a setting [passes nothing](../../one-rule-for-a-test.md). The step down to the floor now catches the device.

**Cost.** None beyond that of the new rule.

**Tests.** `TestAStuckDevicePassesNoTestAtItsHighestSetting`; script `high-floor-passes-a-stuck-device`.
