# Jobs that do not wait were given the room of those that do

**Found by** an independent test of [the fix for parallel jobs](parallel-job-held-back.md), by a model.

**How it showed.** Plain jobs that kept `reuse` in 0.4.0 broke it: one small step (`jobs-with-setup-hoard-room`), two (`two-small-rises-floor-low-job`), a step with a takeover (`takeover-in-a-rise-strands-watts`), noise (`noisy-small-jobs-hoard-room`),
unannounced starts (`unannounced-starts-lift-steady-nodes`), and drifts (`reuse-on-restless-shapes`). A leap that nobody drew also swung the draw past a ramp (`leap-swings-ramp`).
Two parallel jobs were still slow (`steady-parallel-job-held-at-half`, `crowded-parallel-jobs-stay-slow`).

**Cause.** Any rise of 3% during a try earned a leap of a quarter or half of the range. But every job's draw rises when its demand does.

**Fix.** A leap now takes the marks of a job that waits, which `estimate/motion.go` measures.

| Mark | What it rules out |
|---|---|
| The tightest node has nothing to spare *after* the try has landed | A step, which the forecasts have covered by then |
| Nodes draw watts that they had first left unused. On slow devices, a second lap of being tight will do | A step that is judged while its watts land |
| The job has lately stood still, or been held by its settings | Drifts and wanders, which get no room at all |
| The rise is beyond what the nodes' own scatter explains, and that scatter is not kept as room | Noise |
| An unannounced node has risen itself | Steady neighbours of a job that starts |

A try or a leap that has landed and lies unused is taken back. The search for hidden peaks ignores what draws do during a leap or a start, which it had taken for a fast swing.

The held start had a cause of its own. One enclave's first watts landed before the other's, so its nodes waited, read low, and were cut before the other's came.
A starting job now keeps its first height while it may be waiting for such a node. The root tells a manager whether a job has nodes elsewhere, since that hold costs jobs that do not need it.

These were tried, in this order, on simulated copies of the scripts.

| Tried | Outcome |
|---|---|
| One node in eight as a scout with 5% more room. If it outdraws the rest, the job does not wait | A waiting scout drew most of its extra too, and all 9 runs of a parallel job with a light first phase broke `reuse` |
| A try of 11% from a fixed base, judged once it has landed | The try itself is over the allowance: 7 of 12 jobs with two rises broke it. Enclaves also timed out in turn, and 7 of 9 starts did |
| Judging a try after 0.9 laps and not 1.2 | 3 of 24 jobs with two rises broke it, against none |
| Holding every starting job, without the root's word | `wander` broke it on 9 seeds of 12, against 5 with no hold and 3 with no room |
| No hold | 22 of 24 starts on two enclaves broke it |
| Counting a job as still while it stays tight for a lap | `steep-drift` broke it on 8 seeds of 8, against 1 |
| A first leap of 25% on quick devices | Short parallel jobs with one small step broke it on 6 seeds of 8, against none at 13.5% |
| Letting unannounced nodes that have lately stepped join a leap | Unannounced starts broke it on 4 to 9 seeds of 12, and unannounced parallel jobs gained nothing |

Giving unproven room only out of watts that nobody wants was not built. In every script of a held job, a low job wants all the rest.

**Test:** `TestJobsThatDoNotWaitKeepNoRoomFromOthers`, `TestSmallHintedJobsGetTheirWattsInACrowdedEnclave` and `TestAStartingJobIsNotCutWhileItWaitsForItsOtherEnclave`.
