# A load let a hall that had left pass its base

**Found by** an independent test of halls, by a model (`load-lets-left-hall-pass-base`). A hall with a base of 100 kW left with a cap of 136.8 kW. Its nodes rose to 132 kW when its load fell.

**Cause.** Leaving never set a cap under the floors plus the loads of that moment.

**Fix.** The loads no longer count. A leaving whose cap would not fit the floors and loads is refused, as such a cap is. A forced one sets the base all the same.

**Cost.** After such a forced leaving the nodes stay at their floors until the load falls.

**Test.** `TestALoadDoesNotRaiseTheCapOfAHallThatLeaves`.
