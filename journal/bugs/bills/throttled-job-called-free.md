# A throttled job was called free, and its withheld energy was a guess

**Found by** an independent test of the sharing, by a model.

**How it showed.** A job that wants 3 kW, with a dip every 100 ms, was held at 1.7 kW. `why` said that nothing throttled it, and `job show` gave "up to about"
58 Wh withheld, of about 1,500. On `bmc`, light jobs that lacked nothing were called throttled for 5 to 16% of their time.

**Cause.** Both figures came from the want less the setting. A want is the controller's guess: it misses peaks that a mean hides, and is the highest setting when a job starts.

**Fix.** The energy withheld is now a bound that needs no guess: the highest setting less the actual one. Time throttled counts only readings that are at the setting,
two in a row if the sensor has no flag. Where none is seen and the sensor cannot rule it out, `why` and `job show` say that they cannot tell.

**Fixes that failed.** A narrower range. A node reads the same whether it lacks 20 W or 1 kW, so no reading gives a lower bound above 0. Comparing a reading with the mean
setting of its window still called the first second of a job throttled on `bmc`.

**Test.** `TestARecordSaysOnlyWhatTheReadingsShowOfThrottling` sets records beside the simulator's truth. `TestANodeIsCalledFreeOnlyWhereItsReadingsCanShowIt` has the words.

**Cost.** The bound is wide: a light job that was held near its demand gets a large one. Time throttled leaves out a sample of each spell, and peaks shorter than a window.
