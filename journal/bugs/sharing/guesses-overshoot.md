# Guesses that overshot kept watts from waiting jobs

**Found by** an independent test of the sharing with drawn workloads, by a model, and by the simulator's seeds.

**How it showed.** With no fault, `reuse` broke on `hard/light-starts`, on `hard/linpack`, on a steady job under a slow sensor with a 3% error, and on 41 of 330 drawn files.

| Cause | Fix | Test |
|---|---|---|
| Every job started at the highest setting, which is most of a short job's life | A job that soon follows another starts where the last two ended up | `TestAStreamOfShortLightJobsStarvesNoOther` |
| Every small rise was taken to go all the way | After small rises, the next first gets a stride like theirs | `TestAJobThatDriftsUpStarvesNoOther` |
| The level from before short dips stayed after the peaks had faded | It is lowered after three rises that stay under it | `TestHardShapesStarveNoJob/linpack` |
| A middling raise waited behind larger ones for 20 s | One that has waited twice a cut's time goes first, and no node is raised back into held watts meanwhile | `TestHardShapesStarveNoJob/loners` |
| Two rises in 20 s each waited for a probe. Margins paused only when unseen rises had piled up | A node probes every 2 s after a late find, and margins also pause just after the probes | `TestOneNodeJobsThatKeepChangingAllGetTheirWatts` |
| A node that a poor sensor's first readings set too low learned nothing more | It is held above its level for its first 4 s | `TestACalmJobOnASlowNoisySensorStarvesNoOther` |

`TestSmallMachinesWithSlowDevicesFollowAChangeOfDemand` keeps the machines and last demands of the seeds 460687, 7089929 and 1000000003412 of 541ef50, without their faults.
It passed before these fixes too, so it does not show that they mend those seeds. [Later fixes](margins-outlast-the-promise.md) gave it cases that fail without them.

**Fixes that failed.**

| Idea | Result |
|---|---|
| Learn a stride from a rise that the next dip cut short | Quick swings never got their peaks back: `shimmer` on `ideal` misplaced 6.3%, against 4.7. |
| Lower a remembered level to a reading that was pinned | The same, for a job that flickers. |
| Pause margins only after the probes | On a tight machine probes wait for room, and were still out. |
| Probe every pinned node when a cycle begins | On a slow device the probes left no good moment in the first 10 s. |
| Hold a falling node at its latest readings | A little better under drift, and worse on a poor sensor. |

**Cost and what is left.** These are `misplaced_pct` from `simulate score`, one run each, with the search for [hidden peaks](hidden-peaks.md). The drawn files are ten seeds of eleven shapes. The constants were tuned on ten other seeds of the same shapes.

| | Before | After | Files that break `reuse`, before | After |
|---|---|---|---|---|
| Drawn, `ideal` | 1.00 | 0.92 | 4 of 110 | 3 |
| Drawn, `inband` | 2.36 | 2.06 | 11 of 110 | 3 |
| Drawn, `bmc` | 5.44 | 4.66 | 26 of 110 | 7 |
| `halcyon-day` | 0.28 | 0.28 | | |
| `inband-day` | 1.45 | 1.82 | | |
| `mixed-day` | 2.70 | 2.95 | | |
| `bmc-day` | 4.80 | 4.82 | | |
| `lone-manager` | 0.39 | 0.40 | | |
| `hard/collapse-inband` | 21.7 | 6.4 | | |
| `hard/collapse-bmc` | 18.0 | 7.0 | | |
| `hard/light-starts` | 36.3 | 3.8 | | |
| `hard/linpack` | 3.8 | 2.8 | | |

The days' "before" also lacks the fixes to the sharing of scarce watts. The 13 files that still break drift steeply, wander, are one-node jobs, or swing in step with a sensor that reads instants.
Some workloads break that held before: `hard/fading-peaks`, and 2 of 3 runs in which one-node jobs on `bmc` change every 3 to 10 s. A search for peaks that holds a stale setting is the likely cause of the first.
Of the simulator's first 6,000 seeds, 11 break `reuse` and none breaks anything else. Of the first 2,000 it is 3, where it was 1 to 5 on the commits just before.
[Later fixes](falls-taken-for-noise.md) mended most of this.
