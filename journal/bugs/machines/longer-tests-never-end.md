# Longer tests outlasted their manager's patience, and never ended

**Found by** an independent test of the fixes for [noise](noise-passes-a-stuck-device.md) and for [a missed step](busy-part-is-taken-for-idle.md), by a model.

**Cause.** A manager lets a job go that has not decided its test in about a minute, and the next try begins anew. Both fixes could need longer than that.

| Sound devices that never passed | Fix |
|---|---|
| GPUs of 500 to 560 W, with a stated `error` of 5% and steady readings | After 12 readings, their own scatter counts in place of the stated error, if it is less |
| BMCs with a range of 500 W and a true `error` of 2% | An agent says that it is averaging, and its manager then waits eight times as long |
| BMCs whose CPU was held at the floor, and not at the test's setting | Only a part that was held at that setting gets another step, and only within 20 s of the first |

**Cost.** A job that cannot decide a test on a noisy sensor can be held for up to eight times as long. A manager of 0.6.0 does not wait.

**Tests.** `TestASteadySensorIsNotAveragedForAllOfItsStatedError`, `TestASoundDevicePassesThoughItsNoiseOutlastsATestsUsualTime`, `TestAPartThatIsHeldOnlyAtTheFloorGetsNoOtherStep`; scripts `narrow-gpus-test-never-ends`, `noisy-bmcs-test-never-ends` and `light-cpu-keeps-a-bmcs-test-undecided`.
