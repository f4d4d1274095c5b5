# Floors that waited to be levelled blocked a higher cap

Found by an independent test of operators' commands, by a model.

**How it showed.** One `floor set` lowered silent nodes and raised others, to the same sum. A raise of the cap from 104 kW to 110 kW was then refused.

**Cause.** The [fix that allowed such a request](valid-changes-refused.md) left each node counted at the higher of its two floors, and new limits had to fit that sum.

**Fix.** While raises have no room under the ceiling, a new cap or limit need only fit the floors as they are, and as they will be. That begins with format 5, and holds for circuits too. Allowing only limits above the ceiling would have refused the way back from a raise.

**Test.** `TestFloorsThatWaitToBeLevelledRefuseNoCapThatFitsThem`; script `levelled-floors-block-the-cap`. The simulator's check of `cap_change` had the same sum.

**Cost.** None.
