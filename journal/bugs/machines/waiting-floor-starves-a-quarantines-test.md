# A waiting floor starved a quarantine's test

**Found by** an independent test of halls and limits, by a model.

**How it showed.** Higher floors waited for 16 quarantined devices. Those were mended, but never tested, and the machine stayed at 77 kW of 130 kW.

**Cause.** Watts were kept for the floors as long as those fitted the cap by themselves, so the tests got none.

**Fix.** No watt is kept for floors that cannot be reserved beside the quarantines.

**Cost.** Once the devices have passed, the floors wait for one more round of cuts.

**Tests.** `TestAFloorThatWaitsForAQuarantineLeavesRoomForItsTest`; script `waiting-floor-starves-a-quarantines-test`.
