# A job with quick dips was cut down to them

**Found by** an independent test of the sharing, by a model.

**How it showed.** A high-priority job that wants 3 kW, and dips for 20 ms in every 100, ended at 1.7 kW beside a low one that ran flat out.

**Cause.** On a sensor that averages and has no flag, the mean of a clipped swing is under the setting. So it read as free, and each cut to that mean lowered it again.

**Fix.** When the draw follows the setting down, or a job's first level is read just under its setting, the agent compares the mean draw under two settings.
It climbs while the draw rises with the setting, holds the setting at which that stops, and checks it in each cycle of probes.

**Fixes that failed.**

| Idea | Result |
|---|---|
| Step up or down in every round, and never hold | It swung by 300 W on `bmc`. |
| Forget the earlier draw at each pinned reading | Every cut gives one while it settles, so on `inband` no search began. |
| Ask for a fall of twice the learned noise | A draw that slides down is itself learned as noise. On `inband`, 7 of 10 `shimmer` files broke `reuse`, against 3. |
| Count a fall while a cut settles as the job's own | The first cut's fall is the clearest sign, and was lost. |
| Use the learned gain | A gain that is too high looks like a clipped swing, and the search kept it from being learned again. |

**Left.** Peaks that take under half of the time may stay clipped. So may a job whose fair share is about its dips' level. A sensor that reads instants misses
a rhythm that is in step with it. Nodes whose peaks are out of step each get their peaks, though the machine never draws them all at once.

**Test.** `TestPeaksThatTheSensorAveragesAwayGetTheirWatts`, and `faults/sharing/fast-swing.sh`.

**Cost.** A job that wanders now and then starts a search in vain, which holds about a tenth of its range for two rounds. [Guesses that overshoot](guesses-overshoot.md) has the scores.
