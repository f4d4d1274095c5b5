# A lost part kept the others off the floor

**Found by** an independent test of the real programs, by a model.

**How it showed.** A GPU dropped off the bus, and the guard was killed. With no lease the node stayed at 2.03 kW, for a floor of 1.02 kW.

**Cause.** Each new guard exited over the missing part before it had written anything.

**Fix.** A guard that cannot open its node first gives the parts that are left their lowest limits. It touches only those that an earlier guard capped, so a mistyped first start changes nothing.

**Tests.** `TestAGuardThatLacksAPartStillLowersTheOthers`; script `lost-part-keeps-the-others-off-the-floor`.
