# Where slow devices lose, and swings that beat against a sensor

**Problem.** On `bmc` we lost 1.18 times the best baseline's work, and misplaced 1.13 times its energy. Up to 6 of 330 shapes broke `reuse`, most of them fast swings.

All figures are simulated, one run a file. *Small* files are the mixes and shapes cut to 64 nodes, and days of 128. They take 0.35 s each. Differences under 0.15 in
their work lost, or 0.05 in their misplaced energy, may be chance.

## Why the poller wins on `bmc`

Plots of each job's demand, ideal and bounds, beside the tuned poller's, showed four causes.

- **It ignores priority where that pays.** The ideal gives a large job's brief dips to low jobs. No slow device can, so we hold the job at its peak and the low ones go without.
  The poller reads the dips into its means, and so cuts the large job. In one `giant` our large job lost 207 node-seconds and the low ones 1,697; under the poller, 907 and none.
- **It moves less.** In `turnover` it may be tuned to remember for 8 s, so watts wait on a node for its next job.
- **A new job leaps to the highest setting,** which cuts low jobs to their floors for 3 s. That is much of the loss of a calm file of 60 s.
- **Cushions and climbs on every node,** and a leap for any node that had been pinned for 9.5 s, even while it followed a gradual rise.

The poller is tuned on each file with hindsight, so it takes the first two only where they pay.

## A search over the rules

51 constants and trial rules were varied together by an evolution strategy. Each pair of opposite trials played one drawn file, which tells far more than a candidate on many files.
It had 8,000 pairs, and then 7,700 on 25 constants with a higher price on breaking `reuse`. Cells are small mixes / shapes / days.

| | Lost | |
|---|---|---|
| Before | 7.04 / 4.15 / 5.71 | |
| All 51 as found | 6.20 / 4.00 / 5.61 | One `loners` broke `reuse` |
| 27 of them, with no climbs | 6.38 / 3.98 / 5.54 | Five broke. The next rows each undo one part of this |
| Climbs as they were | 6.46 / 4.05 / 5.61 | None broke. So only nodes with peers do without |
| Cushions as they were | 6.46 / 4.07 / 5.52 | Kept, for nodes with peers |
| No lower quantile for idle nodes; for jobs that dip | 6.52 / 3.99 / 5.60; 6.55 / 3.97 / 5.53 | Only the second stayed: see the end |
| Rhythms not foretold 0.3 s further ahead | 6.49 / 4.00 / 5.56 | Kept |
| No pull of high wants down to the median | 6.38 / 3.98 / 5.49 | Dropped, as were the next three. None was committed |
| No quicker balancing | 6.38 / 3.98 / 5.54 | |
| No blend with the forecast's mean | 6.42 / 3.98 / 5.50 | |
| No limit on a forecast's stride | 6.38 / 3.98 / 5.54 | |

Five more rounds of training for `slow` took another set from 7.22 / 4.06 / 5.67 to 7.13 / 4.06 / 5.76, so the weights stayed. A short search on `inband` was not followed up.

**Three gains were given back, since each broke `reuse`.** The search saw too few such files to price them. All three are in ce8294a3.

| Rule | Gain | What it broke | Undone by |
|---|---|---|---|
| A new job wants 85% of its range, and then rises by strides | 0.07 on shapes | The leap is also the experiment that shows hidden peaks | 63ab199d |
| A quantile 0.03 higher, and 0.1 while no node of the job is pinned | About 0.2 on days | `hard/wander`, on 7 of 8 sensor phases | a4373e13 |
| Smaller cushions for nodes with no peers | None | 4 of 10 `loners`, against 1 before and none after | 25416f73 |

## Fast swings

The search for hidden peaks was good once it ran, but seldom did. A swing of 130 ms beats against a 100 ms sensor, so each node showed a rhythm of seconds, and was left
to the forecasts. They drifted 400 W under its peaks. These are 20 swings of 50 to 150 ms on `inband`, or with † 50 swings of up to 300 ms.

| | Misplaced | Broke `reuse` |
|---|---|---|
| Before | 6.30; 6.44 † | 2; 8 † |
| A short rhythm counts as fast | 6.41 | 4 |
| Runs of equal readings count as slow | 6.21 | 3 |
| The job's smoothed mean draw tells slow from fast | 6.02 | 5: the knee was put 60 W too high, for 9 s |
| That, with rests a stride under the knee and a search every fourth round (dc6f2791) | 6.16 † | 1 † |
| **That, leaving peaks that fade to the forecasts** (29f6ffec) | 6.17 † | 0 †, with a third fewer writes |

On `ideal`, 2 of the 20 broke. A node that had been cut to its dips could not draw enough more for its energy counter to tell, so the threshold now follows its room. And
a dip in every other reading is now passed over. Each mended one. `reuse-on-unseen-peaks` showed what was left, and [now passes](bugs/sharing/late-watts.md#peaks-that-no-reading-shows). The drawn `shimmer` files gained next to nothing: 7.36 to 7.32.

## Each mechanism, removed by itself

These are small files at 62e133a3, and few: 6 mixes on `inband`, 12 on `bmc`, and 11 shapes on each. Cells are mixes / shapes. `ideal` was not run, so turns have no row.

| Without | `inband` | `bmc` | Why it stays, if it gains nothing here |
|---|---|---|---|
| (all in place) | 2.83 / 1.50 | 6.88 / 4.10 | |
| The job's median | 2.93 / 1.49 | 9.05 / 4.20 | |
| Unequal shares | 3.38 / 1.51 | 8.37 / 4.10 | |
| Sizes | 3.00 / 1.50 | 7.03 / 4.11 | |
| Withdrawing unused lifts | 2.84 / 1.57 | 6.88 / 4.10 | |
| The search for peaks | 2.70 / 1.53 | 6.88 / 4.10 | `shimmer` broke `reuse` without it |
| The ceiling | 2.81 / 1.49 | 6.69 / 4.05 | [`reuse`](forecasting.md) |
| Rests | 2.76 / 1.47 | | The same |
| Leaps | 2.75 / 1.45 | 6.82 / 3.93 | Hidden peaks, and unannounced starts |
| Probes | 2.87 / 1.52 | 6.97 / 4.13 | `reuse` |
| Climbs | 2.85 / 1.51 | | `loners` on `bmc`, above |
| Idle nodes' watch | 2.80 / 1.50 | | Unannounced starts |
| Overlooking slight falls | 2.92 / 1.51 | 6.85 / 4.10 | 3 to 6% fewer writes |
| Slow: the lower quantile for dips | | 7.22 / 3.99 | A trade of energy for work |
| Slow: that for idle nodes | | 6.93 / 4.10 | Since removed |
| Slow: foretelling further | | 7.01 / 4.06 | |
| Slow: no leap after a long rise | | 6.71 / 4.15 | A trade of work for energy |
| Slow: no climbs beside peers | | 6.70 / 4.27 | The same |
| Slow: heeding less risk | | 7.02 / 4.07 | |
| Slow: smaller cushions | | 6.80 / 4.08 | No gain by itself was shown. It should go, unless a larger set shows one |

## The result

Seeds 32417 to 32426 were drawn before the last rules were written, so that the baselines could be scored. The controller first played them at 62e133a3. They showed the fault in `loners`,
so `bmc` was played again with its fix, and its means did not move. The code before this work was not run on all of them. Cells are `ideal` / `inband` / `bmc`.

| | Before, on other seeds | Now | Must |
|---|---|---|---|
| Mixes, ratio | 0.51 / 0.71 / 1.18 | 0.52 / 0.67 / **1.19** | 0.7 / 0.8 / 1.15 |
| Those clearly worse than an equal split, of 180 | 7 | 8 | 9 |
| Shapes, ratio | 0.42 / 0.61 / 1.13 | 0.44 / 0.59 / 1.05 | 0.45 / 0.6 / 1.1 |
| Those that broke `reuse`, of 330 | 1, and 6 | **2**, both `shimmer` on `ideal`, and broken before too | none |

The draw of seeds explains the changes on `ideal` and `inband`, and part of those on `bmc`. On the same full-sized tuning files, ce8294a3 took `bmc` from 1.12 to 1.07 on mixes and from 1.13 to 1.10 on
shapes, before the three gains were given back.

**Small days misled about idle nodes.** Their lower quantile took the whole `bmc-day` from 5.03 to 5.42, and its median start from 2.1 s to 3.0. With that rule alone undone they were 5.01 and 2.2.
So it was removed, which took the mixes on `bmc` from 1.17 to the 1.19 above.
The whole `inband-day` misplaces 1.55, with a `start_ms` p99 of 1,350.
