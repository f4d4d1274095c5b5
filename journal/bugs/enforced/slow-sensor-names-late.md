# A device with a slow sensor was named late

**Found by** an independent test of the core, by a model, and then measured in the simulator.

**How it showed.** A `bmc` device that ignored a large cut was on record up to 2.4 s after the cut should have settled, where 2 s are promised.

**Cause.** A reading was compared with the highest bound anywhere in its window. So the first that counted began after the settling, and could end two samples after it.

**Fix.** A reading is a mean, so it is compared with the mean of the bounds of its two halves. The worst of ten phases is now 1.7 s for a cut of 10% or more.

**What is left.** Half of a cut of 3 to 6% is within the sensor's doubt, so that still takes a whole window, and up to 2.4 s.

**Test.** `TestASlowSensorNamesADeviceWithinTwoSecondsOfItsSettling`.
