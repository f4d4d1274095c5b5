# Peaks of 10 ms in step with the sensor are cut off

**Found by** swings that were [made to be in step with a sensor](late-watts.md).

**How it showed.** A job peaks for 10 ms in every 50, on `ideal` devices. It stays owed over 8% of its ranges (`reuse-on-brief-peaks`).

**Cause.** Four nodes in five read only the dips. The energy counter shows the peaks, but the gauge feeds only those that last a third of the time.

**What failed.**

| Tried | Seeds that break `reuse` | `misplaced_pct`, which was 2.9 |
|---|---|---|
| Feeding peaks that last a sixth of the time | 1 of 1 | 3.0 |
| The same, and keeping a measured duty through changes of the setting | 3 of 4 | 8.5 |

**The verdict was the auditor's fault.** A node is owed its lowest ideal of the last second or more, which for this job is its dips. The first rule of `reuse` sampled the ideal every 100 ms, and each
sample fell on a peak. The same job passed, at the same loss, if it started 10 to 40 ms later. That rule now samples the ideal every 10 ms, as the second always did. Its allowances and its window are the same.
The managers have not changed, so such peaks are still cut off.

**Tests.** `TestOwed`, with dips that fall between two ticks, and `faults/sharing/reuse-on-brief-peaks.sh`.
