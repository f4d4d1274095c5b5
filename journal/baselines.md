# What to compare with

**Problem.** "0.5% misplaced" says nothing alone, and a rival that is set up badly makes anything look good. The published
controllers cannot be run on simulated devices, so `cmd/baselines` models their style and gives them every advantage: no network,
no faults, instant writes, spare watts handed out in advance, and the best of 24 tunings chosen on the scenario being scored.

`misplaced_pct`, with `stranded_pct` in brackets:

| model | `small-day` | `halcyon-day` | `halcyon-day`, seed 2 | figure that the project started from |
|---|---|---|---|---|
| equal split | 8.22 (4.09) | 8.29 (4.19) | 8.56 (4.49) | 8.29 (4.19) |
| 1 s poller | 6.43 (2.02) | 6.87 (2.18) | 6.63 (2.04) | 7.45 (2.42) |
| 3 s and 9 s poller with priorities | 4.72 (4.26) | 5.07 (4.72) | 5.08 (4.77) | 5.10 (4.60) |
| 1 s poller with priorities | 3.29 (2.69) | 3.54 (2.83) | 3.32 (2.65) | |

The last row matches no published system. It was added because the two that do each lack one thing, speed or priorities, and the fair
question is what polling reaches with both. It reaches 3.5, so that, and not 5.1, is the figure to beat.

- Priorities alone halve the 1 s poller's loss, while its `stranded_pct` gets worse. That score cannot be read alone.
- A margin of 50 W above the draw won every time, against 0, 150 and 400 W. A throttled node was best raised by 600 W or
  straight to the maximum, never by 200 W: with one try a second there is no time to probe.
- Heeding the peak since the last poll helped only the slow poller.

The grid is coarse, and the polls' phase is fixed, so a finer search might gain a little more. Tuning is also the cost: the
comparison takes 1 s on `small-day` and 25 s on `halcyon-day` with 8 cores.
