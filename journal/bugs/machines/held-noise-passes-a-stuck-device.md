# A held error, or a slow drift, passed a stuck device

**Found by** an independent test of the fix for tests that never ended, by a model.

**How it showed.** A GPU of 500 to 560 W ignored its limits under a job of 504 W. Its sensor was renewed every 2 s with an error of 1%, or its job drifted by that much. It passed `node test`, and its quarantine ended.

**Cause.** Twelve polls in 1.2 s counted as the sensor's scatter, though they were one value. Each poll also thinned the noise as if it had an error of its own.

**Fix.** A scatter counts only once the readings span twelve of the sensor's windows, and is thinned by at most one reading for each. A repeat of the last value does not thin any noise, unless it has outlasted the time in which a step must show.

**Cost.** A narrow range with a steady sensor needs about 12 s for each of the test's three levels, in place of 1.2 s. A sensor that holds a value for longer than its data sheet allows is covered less well.

**Still open.** A second independent test found both of these:

- Sound GPUs whose steps are small took 75 to 93 s, where they took under 10 s before steps had to stand out from noise (`steady-gpus-do-not-finish-a-test`). Letting repeats thin the stated error did not help. The cause is not traced.
- A stuck GPU passed in 2 tests of 11 under a job that drifted by 1% about every minute (`slow-drift-passes-a-stuck-device`). Such a job moves by as much as the step, so it can follow it by chance. No fix was tried.

**Tests.** `TestAnErrorThatASensorHoldsPassesForNoStep`; scripts `held-noise-passes-a-stuck-device`, `held-noise-ends-a-quarantine` and `drift-passes-a-stuck-device`.
