# A floor that waited hid a part of a device's range

**Found by** an independent test of recent fixes, by a model.

**How it showed.** Raising the floors of stuck devices on trial made a cap of 100 kW enforced, while they were set to 107.2 kW. Such a raise also let `wattlease-guard restore` take two nodes to 5.2 kW under 4.6 kW.

**Cause.** What those devices can draw was counted from the floor that was asked for, and added to the one that was reserved.

**Fix.** The verdict also counts the gap between the two. The tester's trial of counting every node's waiting raise passed both scripts, but would call a cap broken that holds.

**Cost.** None.

**Test.** `TestAFloorThatWaitsHidesNoneOfATrialsRange`; scripts `waiting-floor-hides-a-trial`, `raised-floor-lets-restore-pass-cap`.
