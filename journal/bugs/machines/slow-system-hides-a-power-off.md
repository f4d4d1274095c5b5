# A slow read of the system hid a power-off

**Found by** an independent test of Redfish, by a model.

**Seen.** The limit stayed, and `node off` was refused for good.

**Cause.** That read had the 4 s of a read of the limits, and its error was dropped.

**Fix.** It runs beside the driver, has 30 s, and leaves one connection free.

**Tests.** `TestANodeIsCountedThroughEachStormAndCappedAfterIt`, and the script `slow-system-hides-a-power-off`.
