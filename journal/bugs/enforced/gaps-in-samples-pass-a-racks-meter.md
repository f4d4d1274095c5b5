# A rack of BMCs could pass its meter

**How it showed.** In the model of swings only: the load was short by up to 6.5% of the feed, in 65 of 1,000 cases.

**Cause.** A BMC gives a mean of 1 s every 2 s. A job that swings in step with that errs each node's draw for good, so no mean of readings cancels it.

**Fix.** The reader [allows for it](../../meter-swings.md#sensors-that-miss-energy), by the jumps that it sees between readings.

**Test.** `TestTheLoadCoversWhatSensorsLeaveOutOfTheirSamples`.

**Cost.** A meter whose sample is over 1 s may show no jumps, so it always keeps the whole allowance.
