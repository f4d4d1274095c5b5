# Lessons: watts that did not arrive

- **A controller sees only what it allows.** The mean of a clipped swing is under the setting, so it reads as free. Each cut to that mean lowered it again, [from 3 kW to 1.7](hidden-peaks.md).
- **Small margins add up, and the lowest priority pays for all of them.** Idle nodes' margins [starved the only job](lone-job.md) on a machine.
- **A guess costs most where events are short.** Starting every job at the highest setting misplaced 36% on a stream of light jobs, against 3.8% after [the fixes](guesses-overshoot.md).
- **An estimator can learn its own error.** Lag behind a fall [was learned as noise](falls-taken-for-noise.md), which slowed it further.
- **A case for each shape does not converge.** Round after round of them took the files that break `reuse` from 41 of 330 to 10, and each round broke some that had held. Judge on fresh seeds.
- **A mistake here never passed the cap,** because the ledger checks every raise ([example](pool-past-its-budget.md)).
