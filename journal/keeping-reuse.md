# Keeping the promise of reuse under a forecaster

**Problem.** With the [forecaster](forecasting.md), 4 of 99 drawn shapes broke `reuse`, and two scripts failed that the estimator of f1db4f7 had passed.
That count was lucky. Of 24 more `shimmer` files on `inband`, ten broke it, and six did at f1db4f7.

Figures are simulated unless they say otherwise, one run a file. The *odd* files are 600 machines of 64 nodes from a new generator: flat, stepping, swinging and
late jobs, with up to 30% spread and 10% noise, on the named devices and on drawn ones. At 0d94bbdc, 49 broke `reuse`. f1db4f7 broke it on 8 of those 49.

**The aim was one rule that keeps the promise by construction. There is none.** A reading under the bound may be a demand, a wait or a hidden peak, and a cut that is right
for the first starves the others. Four mechanisms each removed a class of failures.

| Mechanism | What it mends | By itself |
|---|---|---|
| A job's lift to its median is withdrawn after a second and the device's delays with no moment at which its nodes would use it | Light, noisy and late nodes kept the lift | With the next row, odd files from 49 to 32 broken, and their `ideal` loss from 1.03 to 0.89. Work lost: 1.82 to 1.83 on `ideal`, 8.13 to 8.13 on `bmc` |
| A run of pinned readings proves a rise by its chance, and slow devices probe after 4 s | The level took each small raise for the sensor's error, and the ceiling held the climb down | `loners` on `bmc` from 1 of 19 broken to none. One late node from 3 of 12 sensor phases to none of 24. It costs `half-empty` on `bmc` 0.2 of work |
| The agent solves a reading across a raise for the demand | The mean of two settings passed for a level, so a search cut too far and began again | A rise under a 1 s window from 11 of 12 phases broken to none. On `bmc` it cost `giant` 1.2 of work, nearly all in one file, so slow devices do without |
| Hidden peaks are searched up to the knee of the draw against the bound | Fixed strides took 15 s, and slow devices had no search | `shimmer` from 11 of 38 broken to 2. Its loss from 6.16 to 5.70 on `bmc`, and from 5.93 to 5.86 on `inband` |

The two `shimmer` files that are left swing every 150 ms. One of the audit's rules samples every 100 ms, never sees those dips, and so owes the job its peaks to within 0.5% of the cap.

On seeds that nothing was tuned on, at 1dc46a2f, `reuse` broke in 6 of 330 shapes (93101 to 93110): four of `shimmer` and two of `noisy`. Of 600 new odd files it broke in 21,
against 72 at 0d94bbdc and 23 at f1db4f7. One of 2,000 seeds of the simulator missed it: 93000925, which was not traced.

## A network's blind spot

Networks that had learned to tell lockstep took a large job with 4 to 10% noise for it, and held it at its peaks. No large job in training had had over 4% noise.
`noisy` on `inband` broke `reuse` in three files of four.

| Remedy | `noisy`, `inband` | `giant`, work lost |
|---|---|---|
| None | 2.37 to 2.63 | 5.9 to 6.2 |
| Withdrawing a job's own wants like its lift, if they go unused | 1.54 to 2.35, and each of nine tunings still broke | 6.1 to 15.4 |
| Such noise in 15% of training's large jobs | 1.90; 3 of 24 broken | 5.92 |
| **In 30%** | 1.51; 1 of 24 broken | 6.04 |

That was `train --from DIR --seed 11 --rounds 3 --exercises 1000 --updates 800 --rate 0.0005`, for `quick` and `middling`. It also took small days on `ideal` from 0.51 to 0.40.
Twice that for `slow` mended its `noisy` files, but starved a small job beside a large one, and was not kept.

## Tried and dropped

| Idea | Result |
|---|---|
| No lift during rests | `half-empty` on `ideal` lost 2.20 of its work, against 1.26 |
| A cushion at all times on sluggish devices | 41 of 475 broken, against 31. It is kept only where readings are calm |
| Leaps no larger than the last rise, on those | 36 against 41, but no better than chance in the final form |
| Beginning a search for peaks on the slope alone | `wander` on `inband` from 1.6 to 3.4, and `training` from 3.3 to 5.3 |

About 6% of the odd files on devices whose round trip is over a second still break `reuse`, mostly by its older rule of 0.5%. No change moved that by more than chance.

## Where `inband-day` loses

Of 1.57%, watts lie unused after a fall (0.63), in cushions and noise (0.39), after a job's end (0.16) and in transit (0.20). Nodes draw 0.11 above their ideals.
The first, third and fourth are mostly the sensor's 100 ms and the cut's 120 ms. On six small days, no constant moved 1.67 by more than 0.04: no median (0.03), no limits (0.02), half the step (0.01),
a lower quantile (0.03), or more reports (0).

**Slow starts are of two kinds.** An unannounced job waited for a renewal, since an idle node's cushion was smaller than what its agent tells as news. A larger cushion, while few are idle, took their
median from 630 ms to 430, and their p99 from 1,320 to 940. The rest are low jobs that start while the level is in their tier. They get what the others leave, and the 1.3% that is unused
is over 5% of that. Letting new jobs go ahead of their peers would mend the score and gain nothing, so it was not built.

**A second look found no way either.** A real day of seed 71301 had 21 starts over a second: 19 of low jobs, and 2 of unannounced ones. In the simulator most such low jobs are level with their tier after about 300 ms,
but the whole tier has only 70 to 90% of its ideal while jobs turn over. Of that day's 1.80%, 0.63 lies unused on older jobs' nodes that are over 150 W under their settings, as after a fall. Cuts that settle take 0.42,
transit 0.23, unfair shares 0.17, and new jobs' leaps only 0.02. A cut lands 90 to 150 ms after a fall, which is about what the sensor and the write need. A dip of 410 ms is over before its watts could go and come back.

| Simulated, one run each; none was committed | 20 s of turnover | 22 s with short dips |
|---|---|---|
| As it is | 1.83, with 8 starts over a second | 2.31; 9 |
| A reading that outgrows its cushion is news | 1.86; 10 | 2.33; 8 |
| A new job that is pinned near its want leaps | 1.83; 9 | 2.32; 8 |
| No watts wait on an idle node. Most of the gain is in the first second, and unannounced starts get slower | 1.76; 5 | 2.29; 11 |
| The root has no patience | 1.82; 13 | 2.31; 8 |
| The first sign of a fall cuts a node to its last dip | 1.83; 10 | 2.32; 8 |

| Real processes, seed 83617, 16 cores, in turns | f1db4f7 | Before the networks learned lockstep |
|---|---|---|
| `inband-day`, `misplaced_pct` | 1.63, 1.59, 1.58 | 1.57, 1.58, 1.59 |
| its `start_ms` p99 | 1,410, 1,490, 1,550 | 1,570, 1,360, 1,400 |
| 36 s of `lone-manager` | 0.71 to 1.13, in six runs | 1.24, 1.11, 1.07 |
| the same with 48,000 looks a turn (d681595a) | | 1.12, 1.11, 1.03 |

**More looks a turn lost.** They took the simulated `lone-manager` from 0.93 to 0.66, but passes cost nothing there. Of three runs of `huge-peak` on 12 cores with them, one had 259 floor drops,
while its cores waited for their host. That was too much doubt for so small a gain.

**`giant` on `bmc` does agree with the simulator.** Seed 45972 lost 4.07 to 4.27 of its work on eight sensor phases, and 4.49 and 4.64 on real processes.
At the lowest priority on a busy machine it lost 10.65, with 281 floor drops. So the earlier 8.18 was most likely starved too.
