# Quick swings took the feed over its cap

**How it showed.** With `bmc` nodes that swung every 3 s, and no fault, a building's meter read up to 109.7% of the cap. Circuits' meters did the same.

**Cause.** The sensors blur a dip, so one reading less the nodes' draw was too low, and the reader kept the lowest of three. Its margin also took every lowering for 5 s and a `settle`, which is too little for a `write` over 2 s, and counted rises from the end of a long sample.

**Fix.** [Windows of readings](../../meter-swings.md). The roots tell the reader the slowest `write` and sensor, and halls tell their site.

**Test.** `TestTheLoadCoversTheOtherLoadsInAnySwing`, `TestSeedsThatSwingBehindAMeter` and `TestASitesReaderHearsOfAHallsSlowDevices`.

**Cost.** About 1.4% of the cap in margin, on a site with `redfish` nodes.
