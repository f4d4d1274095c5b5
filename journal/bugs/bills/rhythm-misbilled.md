# A job with a rhythm was billed 10% wrong

**Found by** an earlier check, by a model.

**How it showed.** On `ideal` devices, a job that swung every 200 ms was billed up to 10% wrong, with no gap.

**Cause.** The agent took each sample for the draw of its whole period. A sensor with no window sees instants, and every 50 ms it saw the same four of the rhythm.

**Fix.** A reading may carry the mean draw since the one before, from the device's energy counter, as RAPL and BMCs have. The simulated device gives it whenever its window is shorter than its sample, and the agent bills from it. The controller still goes by the window.

**Not done.** Sampling at random moments removes the bias, but 100 samples of a load that swings by a third are still about 3% off. No use of instants alone can keep to 1%, so a driver for such a sensor must read a counter.

**Test.** `TestAJobsEnergyIsTheAuditorsWhateverItsRhythm`; on real processes `rhythm-misbilled`.

**Cost.** The simulated `ideal` device sums its draw for each sample.
