# A slight overdraw was never named

**Found by** an independent test of the core, by a model.

**How it showed.** Devices with exact sensors ignored a cut of 1.5%. The cap was called enforced, and the machine drew 101.5% of it for good (`faults/small-overdraw-enforced.sh`).

**Cause.** An agent allowed 2% beyond the sensor's figures for any length of time, though real caps are passed by that much only for moments.

**Fix.** Any excess that the sensor's figures cannot explain keeps a lowering waiting, and counts as an overdraw once it has lasted for a second.
An excess within a noisy sensor's doubt cannot be told from a sound device's readings.

At first one reading within the bound began that second anew, and confirmed the cut, so a job's short dips hid the excess again (`faults/slight-overdraw-with-dips.sh`). Time above the bound now adds up,
less the time within it, and no cut is confirmed while any is left (`TestShortDipsNeitherHideASlightOverdrawNorConfirmACut`). If the first reading after a cut falls in a dip, it still confirms the cut, and the device is named a little later.

**A wrong suspect.** With this fix, seed 71 missed `reuse` on a sensor with a 2% error and a window of 1 s. The fix only lengthened a move there. The miss was the estimator's,
and went with the fixes for [guesses that overshot](bug-guesses-overshoot.md): with only those added, the same seed passes.

**Tests.** The agent's `TestASlightOverdrawCountsOnceItLasts`, and the simulator's `TestASlightLoweringFindsOutADeviceWithAnExactSensor`. The seeds no longer excuse the 2%.

**Cost.** Small lowerings and moves wait for the sensors too.
