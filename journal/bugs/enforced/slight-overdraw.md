# A slight overdraw was never named

**Found by** an independent test of the core, by a model.

**How it showed.** Devices with exact sensors ignored a cut of 1.5%. The cap was called enforced, and the machine drew 101.5% of it for good (`faults/enforced/small-overdraw-enforced.sh`).

**Cause.** An agent allowed 2% beyond the sensor's figures for any length of time, though real caps are passed by that much only for moments.

**Fix.** Any excess that the sensor's figures cannot explain keeps a lowering waiting, and counts as an overdraw once it has lasted for a second.
An excess within a noisy sensor's doubt cannot be told from a sound device's readings.

At first one reading within the bound began that second anew, and confirmed the cut, so a job's short dips hid the excess again (`faults/enforced/slight-overdraw-with-dips.sh`). Time above the bound now adds up,
less the time within it, and no cut is confirmed while any is left (`TestShortDipsNeitherHideASlightOverdrawNorConfirmACut`).

A first reading that fell in a dip still confirmed the cut, in about one run of four. The agent now remembers what the node drew in the last 0.25 s (`agent/dips.go`). Until that fits the cut too, only a reading
that shows the node held at its setting confirms it (`TestADipAsACutLandsDoesNotConfirmIt`). These are the mean times to "enforced" of eight lowerings in `small-day`, in simulated time:

| Memory | `ideal` | `inband` | Verdict |
|---|---|---|---|
| None | 0.36 s | 0.55 s | |
| 0.25 s | 0.48 s | 0.56 s | Kept. `bmc` and misplaced energy are unchanged |
| 0.5 s | 0.91 s | 0.67 s | Too slow |
| 0.5 s, and any reading at the setting counts as held | 0.45 s | 0.67 s | Misses slight dips, which the setting follows exactly |
| 1 s, but only up to the node's present want | 0.40 s | 0.62 s | Misses most dips, as the want falls with them |

**What is left.** A longer dip still confirmed a cut. No wait mends that, and [a spot check](overdraw-in-a-long-dip.md) did more harm than good.

**A wrong suspect.** With this fix, seed 71 missed `reuse` on a sensor with a 2% error and a window of 1 s. The fix only lengthened a move there. The miss was the estimator's,
and went with the fixes for [guesses that overshot](../sharing/guesses-overshoot.md): with only those added, the same seed passes.

**Tests.** The agent's `TestASlightOverdrawCountsOnceItLasts`, and the simulator's `TestASlightLoweringFindsOutADeviceWithAnExactSensor`. The seeds no longer excuse the 2%.

**Cost.** Small lowerings and moves wait for the sensors too.
