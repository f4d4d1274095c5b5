# Plain jobs still had room that they did not draw

**Found by** an independent test of [the redesign of room](room-for-jobs-that-do-not-wait.md), by a model.

**How it showed.** Four workloads that keep `reuse` in 0.4.0 broke it, with no fault. The figures are simulated runs that break it.

| Script | Cause | Fix | Before | After |
|---|---|---|---|---|
| `short-jobs-that-step-down-keep-room` | A small fall was taken for a wait, so the room stood on the old draw. Tries played no part | A quick node that stays a step lower has fallen, if its job is all in the enclave and does not seem to wait | 11 of 12 | 1 of 12 |

In 51 runs of parallel jobs on quick devices, the same 6 break it before and after, and 4.0% of the work is lost in both.

| Also tried | Outcome |
|---|---|
| Halving the least room for exact sensors | No further gain |
| Counting a step down in jobs with nodes elsewhere | In one run, a parallel job of 384 nodes lost 23% of its work and not 11% |

## Still open

For `exact-sensors-cannot-afford-room`, keeping no more scatter than three times the sensor's error mended 21 runs of 21. It broke `TestACalmJobStarvesNoOtherWhateverItsSensors`, so it was undone.

For `small-bursts-hold-start-height`, the search for hidden peaks was made to count a start's raise. That broke 3 runs of 45 and not 7, but also two seeds of an existing test of bursts, so it was undone.
In the one failure that was traced, a burst came during a try and earned a full leap. Counting the raise only where the draw did not follow it broke 1 of 9, against 2.

Every attempt at `unannounced-stairs-leap-in-full` cost unannounced parallel jobs, and none mended it, so none was kept.

| For unannounced jobs | The script's stairs | Parallel jobs, of 32 |
|---|---|---|
| No change | 9 of 9 | 6 |
| A short leap first, and the try must be used on average | 2 of 6 | 11 |
| Only the short leap | 4 of 9 | 11 |
| Only the test of the try | 3 of 9 | 9 |
| No try while the forecasts ask for 10% more | 2 of 6 | 11 |
| The same at 20% | 4 of 6 | 10 |

Ignoring the mark of late draws left 1 of 9, and was not run on parallel jobs. Sixteen other unannounced stairs break `reuse` in 26 runs of 32, and in 22 with the first attempt.

**Test:** `TestJobsThatDoNotWaitKeepNoRoomFromOthers`, in its case of a step down.
