# A mended device stayed at its floor

**Found by** the simulator's seeds, in the `reuse` check.

**How it showed.** A device with no throttle flag obeyed its grants again, and its node wanted 3.1 kW. Eleven seconds later it still had only its floor.

**Cause.** While it ignored its floor of 1,200 W, its job drew 1,214 W. The agent learns its sensor's gain on the ground that a node draws no more than it is let, so it took
the sensor to read 1.3% higher than it did. From then on the throttled node seemed to have watts to spare. Such a gain is dropped once the readings follow the setting down,
but a setting cannot go under the floor, which left only the check after 30 s.

**Fix.** No gain is learned or kept while the device is departing, which lasts until it has obeyed for 5 s.

**Test.** `TestADisobedientDeviceTeachesNothingOfItsSensor`, in the simulator.

**What is left.** A device that passes its floor by less than its sensor's doubt for more than 5 s can still teach a wrong gain. That holds its node at the floor for up to 30 s, and cannot pass a limit.

**A wrong check beside it.** Two seeds failed because the nodes drew more than the cap. In each, a held device had been within its sensor's doubt of its grant until a cut a few
milliseconds before. The check counted the time to find out a device from the start of its fault, though no sensor can show anything until such a cut. It now counts
that same time from when the device is exposed, adds up the spells, and goes on until each exposed device has been judged (`TestRoomIsMadeForADeviceThatIsFoundOutLate`).
