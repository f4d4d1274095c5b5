# Saying truly whether a job was throttled

**Problem.** A node was called throttled when its want was above its setting. But a want is the setting that pays best. It leaves out brief peaks, and it may have a margin.
In `hard/collapse-bmc`, 541ef50 reported 58 Wh withheld of about 1,500, and `why` said that nothing was throttled. With the new controller and the same rule, a job that
is clipped for 29 to 46% of its time was called throttled in 4% of the looks on `ideal`, 16% on `inband` and 41% on `bmc`, and its record blamed `catching_up`.

The aim was a withheld energy within 25% for each job, or a range that holds the truth and spans at most a factor of three. **That is missed: 816 of 4,230 jobs meet it.**
The range holds the truth for 4,224, but it is wide.

## Why the aim is out of reach

A node that is held at its bound gives the same readings whether it lacks 20 W or 1 kW. Both occur. In `calm` with seed 2, a job is held all the time and lacks 1% of its range, while
the hungry job of the shapes lacks 54% on average. The network says 17 to 25% and 31 to 36%. A range that holds both cannot be narrow, and one that is narrow for either is fitted to the generator.

## Options

They were tried on a dump of every fifth node's forecasts, on seeds 1 to 4 of the tuning shapes, with the networks of 9d88f20. The losers were scripts over that dump, and have no commit.

| for the estimate | result |
|---|---|
| the network's mean, as it is | Time is about right in sum (39% for 38% on `bmc`). But it is never 0: `arrays` on `bmc` is throttled for 0.2% of its time, and said to be for 15% |
| **that, counted from a quarter of the time** | Chosen. `arrays` falls to 5% on `bmc` and 0.1% on `inband`. It loses brief waits: on `inband`, 8% of `loners` are within 25%, where 42% were |
| counted from 15%, or from a third | On `bmc`, free nodes are called throttled for 40% or 16% of their time, against 22%. At a third, only 41% of `shimmer`'s clipping is noticed, against 94% |
| counted from a lack of 2, 3 or 5% of the range | On `bmc`, 48, 36 or 23% false, with 97, 91 or 76% noticed; the chosen one has 22 and 91. On `inband` it is a tie |
| hindsight: when a raise frees a node, take its draw then for its demand while it was held | Better on `ideal` (47 of 86 `loners` within 25%, for 32) but for `shimmer` (1 of 12, for 6). Worse on `inband` (24, for 36). It does nothing for a node that is never freed, so it did not pay for its code |

| for the range | result |
|---|---|
| a third of the top, up to the top | Not built. It passes for the hungry job only because the generator gives that the highest setting, and is false for `calm` |
| top: the level at which the node was freed | Missed for 8 of 12 `shimmer` jobs on `ideal`, and for 8 to 11 of 44 hungry jobs elsewhere |
| top: the highest setting, for twice the estimated time | Held on seeds 1 to 4. On 101 to 104 it missed 5 of 18 `shimmer` jobs on `inband`, which the network took for flat |
| **top: the same, for four times** | Chosen. A node that is called throttled may then have been so throughout. The held-out shapes had been run once before this change, and did not prompt it |
| bottom: the lower of the highest draws before and after | Needs hindsight, and is about half of the next for the hungry job |
| **bottom: the highest draw since the node was last free** | Chosen. It is 0 for clipped peaks on a sensor with a window, since no reading is at the bound |

## What it gives

`simulate compare --throttling --first 201 --held-out`, with the networks of 7039ece. Each cell has the percent of time throttled, true/said; the percent of demand withheld, true/said;
the jobs whose range holds the truth; and those that meet the aim. The truth is the auditor's, from the scenario's demand and the devices' settings.

| shape | jobs | `ideal` | `inband` | `bmc` |
|---|---|---|---|---|
| arrays | 390 | 0/0; 0.1/0.0; 390, 0 | 2/2; 0.8/0.5; 390, 66 | 1/3; 0.2/1.3; 390, 38 |
| calm | 4 | 33/33; 1.9/9.2; 4, 0 | 33/36; 1.9/9.2; 4, 0 | 33/40; 1.9/14.8; 4, 0 |
| checkpoints | 5 | 27/25; 3.8/3.5; 5, 2 | 31/26; 4.4/3.6; 5, 2 | 43/36; 7.4/6.5; 5, 3 |
| drift | 20 | 0/0; 0.0/0.0; 20, 0 | 1/0; 0.2/0.1; 20, 1 | 9/12; 1.2/1.8; 20, 6 |
| loners | 544 | 11/10; 1.6/2.3; 544, 26 | 19/11; 3.3/2.0; 544, 51 | 34/29; 6.5/6.3; 544, 259 |
| noisy | 4 | 3/0; 0.1/0.0; 4, 0 | 30/4; 1.5/0.4; 4, 0 | 23/4; 1.2/1.2; 4, 3 |
| sawtooth | 19 | 43/39; 7.6/6.9; 19, 17 | 51/49; 8.0/7.3; 19, 16 | 64/56; 9.8/12.2; 19, 7 |
| shimmer | 18 | 13/1; 4.5/0.1; 16, 0 | 53/28; 5.3/2.8; 18, 1 | 47/36; 4.3/3.4; 18, 10 |
| training | 13 | 39/35; 4.5/6.0; 13, 2 | 43/42; 5.7/6.4; 13, 4 | 57/38; 7.3/4.8; 13, 4 |
| wander | 18 | 19/16; 3.7/2.0; 18, 0 | 31/26; 4.2/3.1; 18, 8 | 44/40; 5.4/5.6; 18, 5 |
| hungry | 44 | 100/95; 34.2/25.1; 40, 20 | 100/94; 34.3/22.2; 44, 9 | 100/94; 36.0/23.4; 44, 4 |
| bursts, held out | 60 | 4/0; 1.8/0.1; 60, 0 | 13/4; 8.2/1.2; 60, 0 | 19/8; 13.8/2.7; 60, 1 |
| crowded, held out | 64 | 51/47; 12.5/13.7; 64, 17 | 53/47; 13.1/13.3; 64, 23 | 56/49; 15.7/15.5; 64, 25 |
| loose, held out | 71 | 6/4; 0.9/0.6; 71, 6 | 10/5; 1.6/0.8; 71, 4 | 28/23; 6.3/5.0; 71, 28 |
| staged, held out | 12 | 47/42; 8.9/6.9; 12, 2 | 55/45; 10.2/9.0; 12, 2 | 68/58; 12.9/13.5; 12, 5 |
| stragglers, held out | 56 | 16/14; 5.2/4.2; 56, 12 | 24/17; 7.0/4.0; 56, 0 | 51/46; 11.4/8.6; 56, 28 |
| tiers, held out | 56 | 51/48; 20.3/22.6; 56, 26 | 57/50; 21.1/22.1; 56, 24 | 66/60; 24.6/22.8; 56, 29 |
| hungry, held out | 12 | 99/95; 33.8/26.0; 12, 10 | 99/94; 33.5/24.1; 12, 7 | 99/94; 35.6/25.0; 12, 3 |

The hungry job's truth is the very top of its range, so the least error in sampling puts it outside. On real processes, in `hard/collapse-*`, `why train` blamed the cap for 64 of 64 nodes on `inband` and 60 on `bmc`.
Its record said 142 Wh of about 377 on `inband`, and 124 of about 140 on `bmc`. That run had the top at twice the estimated time, which gave 423 and 297 Wh.

The same command with the later networks, summed:

| jobs | device | count | throttled, % of time | said | withheld, % of demand | said | range | jobs within 25% | in range | in a range of 3 times or less |
|---|---|---|---|---|---|---|---|---|---|---|
| of the shapes | `ideal` | 1,035 | 19.5 | 15.4 | 3.1 | 3.0 | 0.3 to 9.4 | 56 | 1,033 | 0 |
| | `inband` | 1,035 | 28.8 | 22.9 | 3.5 | 3.9 | 0.2 to 24.0 | 114 | 1,035 | 0 |
| | `bmc` | 1,035 | 32.8 | 32.6 | 4.6 | 6.2 | 0.0 to 29.4 | 288 | 1,035 | 0 |
| of the held-out shapes | `ideal` | 319 | 31.9 | 28.2 | 9.6 | 9.4 | 2.2 to 20.6 | 70 | 319 | 1 |
| | `inband` | 319 | 37.2 | 30.2 | 11.0 | 9.9 | 2.0 to 35.2 | 59 | 319 | 0 |
| | `bmc` | 319 | 47.7 | 42.7 | 14.5 | 12.9 | 1.5 to 46.1 | 119 | 319 | 0 |
| that always want their highest setting | `ideal` | 44 | 99.5 | 93.9 | 34.0 | 23.0 | 6.3 to 34.2 | 6 | 39 | 10 |
| | `inband` | 44 | 99.6 | 93.8 | 34.6 | 23.1 | 7.0 to 35.0 | 7 | 44 | 9 |
| | `bmc` | 44 | 100.0 | 93.9 | 36.6 | 23.2 | 5.0 to 38.0 | 2 | 44 | 4 |

## Wrong guesses

- **The estimate alone would do for `why`.** It is a mean over a second, so just after a lowering `why` said that nothing was throttled. Four tests of real clusters showed that. A node that is held under its want now counts at once.
- **A clipped node has its want.** On `bmc` its want rises in small steps that are always on their way, and 41% of its time was blamed on `catching_up`. A reading under the bound now marks it as clipped.
- **An unflagged reading means no loss.** A sensor with no window misses a wait between two readings. The top now allows for a draw that is above the lowest setting since the last one.
