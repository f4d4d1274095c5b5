# Forecasting wants, and treating a job's nodes together

**Problem.** The estimator of f1db4f7 was 2,200 lines of cases in the agent. On [synchronous jobs](synchronous-jobs.md) it lost 1.2 times the work of the best
poller on `inband`, and 2.2 times on `bmc`, where an equal split clearly beat it on 15 of 24 files.

[Even raises](even-raises.md) and [telling lockstep](telling-lockstep.md) came later, and overturn parts of this entry.

All figures are from the simulator unless they say otherwise, one run a file. Cells are `ideal` / `inband` / `bmc`, and a ratio is the mean loss over the best baseline's.
*Mixes* are six kinds of 256-node machine with synchronous jobs, scored by work lost. *Shapes* are eleven kinds of demand that follow the clock, scored by energy misplaced.

## Designs

| Design | Commit | Mixes, ratio | Shapes, ratio | Simulator tests that failed |
|---|---|---|---|---|
| Cases, in the agent | f1db4f7 | 1.03 / 1.23 / 2.20 | 0.41 / 0.66 / 1.31 | 0 |
| A recurrent network that forecasts, and the job's median | 9ff384db | 0.77 / 0.92 / 1.33 | 0.41 / 0.53 / 1.10 | 21, most for `reuse` |
| A network a quarter of that size that decides the want, by imitation | e44c2a70 | 0.78 / 1.39 / 1.44 † | 0.54 / 0.79 / 1.07 † | 16 |
| That, evolved on the loss, with an experiment for hidden peaks | 6d62f480 | 0.86 / 1.12 / 1.87 † | 0.55 / 0.96 / 1.27 † | 2 |
| **The forecaster under limits, with balanced shares** | from 2920a3cb | [below](#the-result) | | 0 |

The first two rows have four seeds of mixes and three of shapes. † marks one or two seeds, so those compare only roughly.

**The small network lost.** The idea was that an evolution strategy on the real loss would learn what rules get wrong: when a cushion pays, when moving is too slow, and what a
straggler costs. In the trainer's own score it took `slow` from 8.60 to 7.11 on synchronous jobs in 40 generations, and then stood still for 80 more.
A trial gives one number for 2,900 weights, and about 20,000 trials were all that could be afforded. Its guess at whether a job is synchronous learned the generator's habits
(large, long and calm) and not the waits. And each rule that was added to get it through the tests of `reuse` cost work: a steady job on `bmc` went from 0.76 to 3.60.

**What it left behind won.** Its limits depend on no weights, and took the forecaster through the same tests. Its closed loop became the trainer, at about 7 ms a play.

The `quick` and `slow` weights are those of the shelved 0b43656, whose own trainer made them in the whole simulator. `middling` went on from there, by
`train --from DIR --rounds 6 --exercises 2000 --updates 1200` at 82a21563. Nobody has trained all three from nothing with today's trainer.

| Training on closed loops: before, after | Mixes | Shapes | Writes a second, mixes | Kept |
|---|---|---|---|---|
| `quick` | 2.62, 2.86 | 0.59, 0.59 | 1,424, 1,056 | no |
| `middling` | 3.52, 3.36 | 1.22, 1.21 | 715, 584 | yes |
| `slow` | 8.51, 8.58 | 6.03, 6.05 | 128, 124 | no |

## Finding the nodes that a job waits for

A throttled node that reads under its bound is waiting, and the part of the time that it waits is about the part of its watts that it does not need.
The danger is a job whose nodes merely turn at different times. Those take turns at being low, while in a synchronous job the same nodes are always early.
So shares move only once the nodes' waits in two periods in a row are correlated. On two files with 8% spread on `inband`, that took 13.4 and 12.6 to 5.5 and 4.1.
Nodes that spin at the barrier show nothing, and a quarter of the mixes do. They keep their whole loss.

## Tried and dropped

| Idea | Result |
|---|---|
| The limits on each node by itself | Two mixes on `bmc` lost 12.3, against 7.7 without them: a node that had waited a little was taken for steady, and capped. The ceiling now waits until the whole job is steady |
| The median for every node | A drawn day on `ideal` lost 0.52, against 0.35 with no median: half of an unrelated job's nodes were lifted above their demands |
| The median less a tenth of the range | That day lost 0.38, but one mix went from 2.6 to 4.7 on `ideal`, and from 5.7 to 7.9 on `bmc`. Each node's usual distance from the median did better: 0.36 and 3.0 |
| No median for a steady job | Two mixes on `inband`: 4.23, against 3.66 |
| The job's upper quartile, on `bmc` | Mixes from 8.51 to 8.40, and shapes from 3.44 to 3.58 |
| A quantile 0.2 higher for all jobs, on `bmc` | Mixes from 10.2 to 8.7, but `wander` from 8.3 to 13.1. It is now kept to jobs that wait unevenly |
| A quantile 0.08 lower, on `bmc` | Shapes from 4.52 to 4.50, and mixes from 8.05 to 8.85 |
| A steadier share on `bmc`, by pricing writes four times as high | 10.23 to 10.13 |
| A raise for the nodes that wait least | 8.08 to 8.07 |
| The finest steps for lone agents | 0.1 to 0.3 less work lost, for 15 to 30% more writes |
| Cutting ahead of a dip within a ramp's band | 1.25 to 1.47. With no ramp the same day loses 0.59, so a band does cost the gain of foretelling |

## Wrong guesses

- **A node's own slope of draw against bound shows hidden peaks** (97ee0408). Bounds follow draws too, so a square wave of 80 W passed for a hidden swing.
- **Forgetting a sensor's gain is harmless.** A node held at its level confirms whatever gain is assumed, so its setting crept up by 2% a minute.
- **A flag means that the demand is above the bound.** Over a window it may have been raised by a lower bound earlier on. Light nodes leapt to their highest setting again and again.
- **A manager's first reading is of the job.** On `bmc` its window can lie mostly before the job's start, so a hungry job was measured at 1,470 W.
- **The forecast holds a swing that the window hides.** No reading says how high its peaks are, so the forecast drifted from 2.9 kW to 2.6, and `hard/collapse-inband` broke `reuse` at 8.45.
  A search by strides holds it, at 6.08. It is too slow for some deep swings, which still break `reuse` in their first 15 s.

## Each mechanism, removed by itself

These are at 1f675e7c, on seeds that were used for tuning: eight mixes a device, and six shapes and a small day on `inband`. One mix on `bmc` loses anything from 7 to 17 on small
changes, so differences under 1 in that column may be chance.

| Without | Mixes, `inband` | Mixes, `bmc` | Shapes | Why it stays, if it gains no score |
|---|---|---|---|---|
| (all in place) | 3.57 | 6.93 | 1.02 | |
| Balancing shares by waits, and the higher quantile | 5.82 | 9.02 | 1.01 | |
| The job's median | 4.41 | 9.32 | 1.01 | |
| The higher quantile alone | 3.59 | 7.16 | 1.01 | 9 to 18% fewer writes |
| A node's usual distance from the median | 3.51 | 6.93 | 1.04 | A day on `ideal`: 0.52 without, 0.36 with |
| Leaps | 3.53 | 7.08 | 1.00 | Rises on sluggish devices, and unannounced starts |
| The ceiling | 3.60 | 6.84 | 1.01 | `reuse` |
| Rests | 3.43 | 7.07 | 1.02 | `reuse` |
| Probes | 3.55 | 6.90 | 1.02 | `loners` breaks `reuse` without them |
| Idle nodes' cushions | 3.52 | 6.93 | 1.00 | The small day's slowest start: 1,750 ms without, 1,010 with |
| Skipping forecasts of steady nodes | 3.52 | 6.62 | 1.02 | CPU, which was not measured by itself |
| Skipping those of held nodes when a job rises | 3.55 | 7.74 | 1.02 | The same |
| `limitIfCalm` | 3.57 | 6.93 | 1.02 | Nothing measured. The ceiling may have made it idle, but the seeds have not been run without it |

## The result

Ten seeds of the mixes, 45972 to 45981, were drawn after 1f675e7c was fixed. [Earlier figures](earlier-figures.md#parallel-jobs) has their means.
The ratios are 0.53 / 0.61 / 1.24, against musts of 0.7 / 0.8 / 1.15. None broke `reuse`. An equal split was clearly better on 16 of the 180 files, against a must of 9.

On `bmc` the excess is in `turnover` and `giant`. A job gets its first watts 2 s after it starts, and a light one keeps too many for 4 s more. A dip of 5 s
is over before its watts can go and come back, and the network seldom dares to cut ahead of one. Seven of the 16 are one steady job, where an equal split loses almost nothing.

The shapes were run on only the first three of those seeds. Their ratios are 0.47 / 0.63 / 1.08, against musts of 0.45 / 0.6 / 1.1. Four of the 99 files broke `reuse`:
`noisy` with seed 45974 on `ideal` and `inband`, and `shimmer` with 45972 on `inband` and `bmc`. The search for peaks came later.

Each real run below kept every promise, on a machine that was overloaded. `giant` on `bmc` does not agree, and was not traced.

| Seed 45972, work lost | Simulated | Real processes |
|---|---|---|
| `alone`, `inband` | 1.51 | 2.04 |
| `giant`, `bmc` | 4.26 | 8.18 |
| `peers`, `inband` | 4.37 | 4.33 |
| `ranked`, `bmc` | 6.39 | 6.40 |
| `half-empty`, `inband` | 2.96 | 3.00 |
| `turnover`, `ideal` | 0.64 | 0.84 |

On real processes with 32 cores, 36 s of `inband-day` with seed 45972 misplaced 2.36, 1.83 and 1.76 at f1db4f7, and 1.72, 1.65 and 1.61 at d4825697, in turns. The p99 of `start_ms`
went from 1,480, 930 and 1,530 to 950, 870 and 860. The first pair's cores waited for their host. One run of `lockstep-day` kept every promise and lost 7.89% of its work; it was not simulated.

In the simulator the whole days of 9,600 nodes did not gain, and those on `ideal` devices lost. The simulator has also begun to charge managers more for their work, and the two causes were not told apart.

| `misplaced_pct`, simulated | f1db4f7 | 1f675e7c |
|---|---|---|
| `inband-day`, and its `start_ms` p99 | 1.54, 2,270 | 1.57, 1,970 |
| `mixed-day` | 2.83 | 2.67 |
| `bmc-day` | 4.83 | 5.10 |
| `halcyon-day` | 0.28 | 0.44 |
| `lone-manager` | 0.41 | 0.92 |
