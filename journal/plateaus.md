# Holding slow jobs on plateaus, and reading the order of a dip

**Problem.** On `bmc` we lost 1.19 times the best baseline's work, and [tuning](slow-devices.md) had stopped paying.

Figures are simulated, one run a file, on seeds that were used for tuning unless they say otherwise. *Mixes* and *shapes* are cut to 128 nodes, and *days* to 480.
There are 72 mixes on `bmc` and 48 on the others. Differences under about 0.15 in their work lost may be chance.

## Where the work goes

| Mixes at 9d6865a1, with the truth about | `ideal` | `inband` | `bmc` |
|---|---|---|---|
| Nothing | 1.99 | 3.70 | 7.30 |
| Each node's present demand | 1.85 | 2.75 | 6.91 |
| Its coming demand | 1.85 | 2.45 | 5.38 |
| Its highest demand, which it always wants | | | 5.80 |
| That as a floor only; as a ceiling only | | | 6.86; 6.22 |
| That in a job's first 8 s only | | | 6.77 |
| What each node needs for the same speed | 1.19 | 2.77 | 5.88 |
| Needs and demand (on `bmc`, the highest) | 0.95 | 1.84 | 4.57 |
| Which jobs are in lockstep | 1.73 | 3.09 | 7.03 |
| *No truth, but* the finest steps of the sharing | 1.74 | 3.40 | 7.14 |
| No bias in the sensor; no write delay; a sensor ten times as fast | | | 6.93; 5.92; 7.55 |

A faster sensor gains nothing, so the fault was in what we made of readings. Plots showed that the old trap was still open: one job stayed at its dip's level for 70 s.
And asking for too much cost more than asking for too little, since it takes low jobs to their floors.

## Designs that lost

All but the weights are in fec05286, with the oracles. The trials behind [slow devices](slow-devices.md) are in a89976ef and 65c3148e.

| Design | Result |
|---|---|
| `slow` trained on for 8 rounds, with twice the synchronous jobs | Mixes 7.30 to 7.21, days 5.07 to 5.27 |
| A want moves only once it leaves a band of its forecast's quantiles | Mixes 7.00, but shapes 4.17 to 4.30. Either side alone, or a wider band, lost |
| A ceiling once no node is pinned; a limit on strides; high wants pulled to the median | 7.31; 7.61; 7.30 |
| Balance by each node's mean gap, once a sequential test has proved a pattern | `bmc` 6.96 to 7.04, `inband` 3.70 to 3.86, `ideal` 1.99 to 2.77. A waiting node's sensor is never calibrated, which hides up to 48 W of its gap |
| Steps aligned again at each move of the level | `inband` 3.70 to 3.59, for 30% more writes |
| The median for every job | `inband` 3.33, but days 1.43 to 1.48, and on `ideal` 0.33 to 0.43 |
| The finest steps on quick devices too | 0.3 less, for 20 to 26% more writes. Managers may not cost more |

## What stayed

| Change, by itself | Gain | Cost |
|---|---|---|
| **Plateaus** (3988292a): raise a slow job until hardly a node is pinned, and hold it there through its dips | Mixes 7.24 to 6.69, with 46% fewer writes. Eight waiting jobs that dip briefly, 14.8 to 2.4 | A first dip is held for seconds: `checkpoints` 5.46 to 6.09 |
| **The order in which nodes reach a dip** (e9d6a292) | `inband` 3.58 to 3.21, `ideal` 1.96 to 1.90 | |
| The finest steps on slow devices (c65520a4) | 6.69 to 6.57 | 8% more writes |
| One even reserve on idle nodes; a lower start after a long gap | `turnover` 12.24 to 11.77; to 11.48 | |
| All of a slow job's nodes try a cushion together (8822886d) | Ten jobs that rise after 25 s, 16.0 to 5.1 | Mixes 6.50 to 6.67 |
| On `inband`, a waiting job is lifted until none is pinned (ae1c825d) | The same ten, 6.35 to 3.72. The worst, 19.5 to 1.4 | One that also dips still loses 11 |

No generator has a parallel job that rises above its first level, so no score had shown that such a job lost a quarter of its work. We kept the tries, though the mixes pay for them.

An evolution strategy on 38 constants had 1,700 pairs. It took the first draft from 6.84 to 6.58, but no one constant's slope was clear.

## Wrong guesses

Each of these was published, and found afterwards.

- **The leap is not needed to show hidden peaks.** Of 24 fast swings, 7 had broken `reuse`, and then 14 did. The search now begins when draws fall with the first cut, and 3 do.
  It sometimes begins for a wandering job: one went from 2.1 to 3.9.
- **Slow nodes are promised little.** Quick nodes beside them make the promise stricter, and a steady job broke it. So a dip is held for 7 s at most, a search gives up what free nodes do not draw, and
  only an enclave that is all slow has plateaus. Of 180 drawn one-enclave machines 1 now breaks it, against 2 before. They misplace 1.66 against 1.57.
  **This is still open where the quick nodes have enclaves of their own:** 2 of 60 machines of four enclaves break it, against none before, and they misplace 2.19 against 2.02.
- **Nodes that are pinned by turns are noisy.** So are those of a waiting job whose heights are still rising.

The rules for leaving a plateau are many, and several cases pass narrowly. A waiting job that leaves by mistake is back in the trap until it has settled.
`giant` is worse than before, 8.3 against 7.5: its large job now gets all its due, and the low jobs no longer profit from our mistakes.

## Each mechanism, removed by itself

These are at 0d7a522b, on few files: 18 mixes (24 on `bmc`) and 11 shapes a device. Cells are mixes / shapes, and † marks a broken `reuse`.

| Without | `ideal` | `inband` | `bmc` | Why it stays, if it gains nothing here |
|---|---|---|---|---|
| (all in place) | 1.75 / 0.68 | 2.98 / 1.41 | 7.03 / 4.19 | |
| The job's median | 2.27 / 0.68 | 3.53 / 1.46 | 7.46 / 4.27 | |
| Unequal shares | 3.43 / 0.68 | 4.77 / 1.41 | 8.19 / 4.19 | |
| Sizes | 2.14 / 0.69 | 3.26 / 1.41 | 7.04 / 4.16 | |
| Withdrawing unused lifts | 1.75 / 0.77 † | 2.99 / 1.64 † | 7.03 / 4.19 | |
| The search for peaks | 1.75 / 0.68 | 2.92 / 1.49 † | 7.13 / 4.17 | |
| The ceiling | 1.76 / 0.69 | 3.00 / 1.41 | 7.07 / 4.20 | [`reuse`](keeping-reuse.md) |
| Rests | 1.75 / 0.68 | 2.96 / 1.41 | 7.03 / 4.19 | The same |
| Leaps | 1.74 / 0.69 | 3.08 / 1.39 | 7.03 / 4.16 | Unannounced starts |
| Probes | 1.77 / 0.69 | 2.98 / 1.42 | 7.02 / 4.20 | `reuse` |
| Climbs | 1.80 / 0.71 | 2.99 / 1.40 | 7.02 / 4.18 | `reuse` |
| Idle nodes' watch | 1.75 / 0.68 | 2.95 / 1.42 | 7.03 / 4.19 | Unannounced starts |
| Cushions | 1.75 / 0.68 | 2.98 / 1.54 | 7.02 / 4.15 | |
| A higher quantile while pinned | 1.76 / 0.68 | 2.98 / 1.41 | 7.07 / 4.21 | No reason is known |
| Overlooking slight falls | 1.75 / 0.68 | 2.96 / 1.43 | 7.08 / 4.32 | |
| Turns | 1.75 / 0.68 | 2.92 / 1.40 | 7.03 / 4.19 | [Writes on large machines](turns.md) |
| Lockstep from the order of a dip | 1.78 / 0.68 | 3.00 / 1.41 | 7.03 / 4.19 | A spinning job that these files lack: 11.1 against 5.2 |
| Lifting nodes that are abreast | 1.75 / 0.68 | 3.11 / 1.48 | 7.03 / 4.19 | |
| Lifting a job that may have risen | 1.75 / 0.68 | 3.04 / 1.41 | 7.03 / 4.19 | |
| Plateaus | | | 7.37 / 4.24 | |
| Lending a long dip's watts | | | 7.08 / 4.19 | 0.10 on all 72 mixes |
| Tries | | | 6.92 / 4.09 | Jobs that rise, above |
| The idle reserve | | | 7.09 / 4.20 | `turnover`, above |
| The lower start | | | 7.06 / 4.19 | The same |
| The finest steps | | | 7.13 / 4.19 | |
| Slow: the lower quantile for dips | | | 7.04 / 4.20 | No reason is known |
| Slow: smaller cushions | | | 7.03 / 4.18 | No reason is known |
| Slow: heeding less risk | | | 7.03 / 4.23 | No reason is known |
| Slow: no climbs beside peers | | | 6.99 / 4.29 | |
| Slow: foretelling further | | | 7.05 / 4.20 | No reason is known |

The five with no known reason should go. They were measured too late for their removal to be checked on mixed enclaves, where the slow ones still decide every want.

## The result

Seeds 46845 to 46854 were drawn after 0d7a522b. Two `checkpoints` on `bmc` broke `reuse`, which led to 8fdb5e86. So `bmc` was played again, and its means moved by 0.01.
Files are of full size, and cells are `ideal` / `inband` / `bmc`. The second column also has the other changes since the first.

| | 9d6865a1 | Now | Must | Aim |
|---|---|---|---|---|
| Mixes, ratio | 0.44 / 0.68 / 1.25 | 0.41 / 0.63 / 1.05 | 0.7 / 0.8 / 1.15 | 0.4 / 0.5 / 0.9 |
| Those clearly worse than an equal split, of 180 | 14 | 8 | 9 | none |
| Shapes, ratio | – / – / 1.08 | 0.41 / 0.59 / 1.09 | 0.45 / 0.6 / 1.1 | 0.35 / 0.5 / 0.95 |

At 0d7a522b the whole `halcyon-day`, `mixed-day`, `bmc-day` and `inband-day` misplace 0.27, 2.70, 5.08 and 1.55, against 0.28, 2.83, 4.83 and 1.54 at f1db4f7.
The median start of `bmc-day` has gone from 2.2 s to 3.0, most likely since a hungry job no longer leaps.

In profiles of four small days, three times each on a busy machine, managers took 2.7 to 3.5 s on `bmc` with these mechanisms and 3.1 to 4.0 without. On `inband` they took 5.2 to 6.1 and 5.3 to 5.9.
