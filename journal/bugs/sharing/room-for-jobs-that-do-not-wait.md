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

## A second test

Another independent test, by a model, broke that design with more plain jobs.

| Find | Cause | Change |
|---|---|---|
| `slow-climb-earns-leaps`, and a small sawtooth | A climb of 10 to 20 W/s rises about as fast as a try lets a waiting job | A slow job's first leap is 12%, unless it rises briskly or is known to wait. A long leap waits for another enclave's short one |
| `noisy-small-step-earns-leaps` | Some node of a noisy job has always just touched its bound | The job must use its try on average. If all its nodes are in the enclave, one must stay pinned |
| `small-bursts-hold-start-height`, `starts-in-halls-keep-first-height` | Light jobs kept their first height for 5 s, and in a hall every job did | The hold ends once 10% lies unused. A hall takes a job on under half of one enclave for a whole one |
| `steady-noisy-slow-job-keeps-room`, `noisier-slow-job-keeps-room` | The noise stayed in the room | Slow devices keep a third as much of it |

A lower mark for a brisk rise, 5.8% and not 7%, mended 6 of 24 rising parallel jobs and broke 3 of 6 noisy steps. It now applies only while some nodes are pinned and others are not.
Wandering jobs also kept watts for faults of older rules. A search for hidden peaks now ends as soon as the draw fails to follow it, and a plateau ends if a dip keeps getting deeper.

## Figures

These are simulated, on seeds that no tuning had used. The shapes of the first three rows were used for tuning. *No room* is the earlier code with room turned off, which is close to 0.4.0.
Each cell has the runs that break `reuse`, and then a mean score.

| | No room | Before | Now |
|---|---|---|---|
| 264 runs of jobs that do not wait; `misplaced_pct` | 25; 3.74 | 181; 5.66 | 13; 4.13 |
| 192 runs of parallel jobs; `work_lost_pct` | 157; 50.0 | 49; 19.3 | 35; 17.2 |
| 48 drawn parallel jobs; `work_lost_pct` | 17; 19.6 | 4; 8.5 | 5; 8.6 |
| 340 shapes and mixes of seeds 66301 to 66310, on `inband` and `bmc`; `misplaced_pct` | 2; 2.57 | 10; 2.93 | 3; 2.80 |

## Still open

- On real processes and a busy host, in five runs over the last two builds, these failed once each: `two-small-rises-floor-low-job` (5.8% owed, where 5.5% is allowed), `parallel-job-misses-freed-watts` and `short-parallel-jobs-keep-room`. `small-bursts-hold-start-height` failed twice.
  `parallel-job-stalls-at-floor` and `wide-parallel-job-held-at-half` failed once and `noisy-small-step-earns-leaps` three times, all on the earlier build.
- Unannounced jobs that rise in stairs leap in full (`unannounced-stairs-leap-in-full`). [A later entry](room-that-plain-jobs-leave-unused.md) has the attempts, and what was mended after these figures.
- Some plain jobs that hold with no room still break `reuse` at times: 2 of 8 runs of `jobs-with-setup-hoard-room`'s on those seeds (1 of 30 on others), 3 of 24 noisy steps, 2 of 8 light starts in halls that then step, and 1 of 8 each of the bursts and of the noisy slow job beside quick nodes.
- Parallel jobs that need little pay for room or leaps: 2 of 8 runs of `short-parallel-jobs-keep-room`'s, and 3 of 8 of one that rises twice by 150 W. With no room the second holds, but loses 28% of its work and not 5%.
- The caution gave back part of the earlier fix. Sixteen parallel jobs of 4 nodes on `bmc` break `reuse` in 8 runs of 8, as with no room, and in none before. They lose 12% of their work, against 33% with no room.
  An unannounced parallel job on `bmc` breaks it in 7 of 8, against 8 with no room and 3 before (`unannounced-slow-parallel-job-waits`).
- Unhinted pairs in a crowded enclave get no try (`unhinted-pairs-stay-slow`). Giving them one mended 4 runs of 4, and broke 4 of 4 of pairs that merely climb, which hold in 0.4.0.

**Test:** `TestShortJobsAndWanderingOnesKeepReuse`, `TestJobsThatDoNotWaitKeepNoRoomFromOthers`, `TestSmallHintedJobsGetTheirWattsInACrowdedEnclave` and `TestAStartingJobIsNotCutWhileItWaitsForItsOtherEnclave`.
