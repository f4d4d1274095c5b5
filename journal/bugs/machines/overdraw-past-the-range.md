# A machine that drew more than its highest setting counted at that setting

**Found by** a reading of the code, by a model.

**Seen.** In a unit test, a node of up to 300 W that was seen at 450 W had only 300 W set aside. A part that is stuck at a limit above its `--part` range does that.

**Cause.** An overdrawn machine counted at the top of its reported range, whatever it drew.

**Fix.** A reading that is sure to be above the range becomes its [`Unlimited`](../../unlimited-machines.md), until it has obeyed and confirmed a grant.

**Cost.** A sensor that reads too high can have up to twice its node's range reserved.

**Tests.** `TestAMachineThatDrawsMoreThanItsHighestSettingCountsAtThat`.
