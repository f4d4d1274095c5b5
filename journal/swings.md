# What a large job's swing costs under a forecaster

**Problem.** With the [forecaster](forecasting.md), the simulated `lone-manager` misplaced 0.84% where f1db4f7 had 0.41, and `halcyon-day` 0.31 against 0.28. Real processes were worse too.
`hard/striped` misplaced 2.69% against a target of 2.5.

Simulated figures are one run each, on the files that were used for tuning. *The stretch* is 14 s of a day in which a job of 4,000 nodes starts, and then dips four times.

## Where it went

| 12 s of `lone-manager`, in points of `misplaced_pct` | f1db4f7 | cfb79bc4 | Cause |
|---|---|---|---|
| The first second | 0.04 | 0.47 | Passes got 4,000 looks a turn, which is 400 forecasts, so nodes were first granted their floors |
| Swings | 0.09 | 0.26 | The same. Forecasts also followed a job's first nodes 20 ms late, undid their own early cuts, and climbed for 100 ms after a dip |
| Unfair shares between swings | 0.04 | 0.12 | The wide steps of a manager with over 5,000 nodes |
| Unused watts between swings | 0.11 | 0.13 | |

**Part of the regression was the simulator's.** Since a70237e3 it charges a manager 3 µs for a message, and f1db4f7's charges 1.5. One build lost 0.94 on the stretch at the new costs, and 0.60 at the old.

It still charges nothing for a pass. A throwaway model also charged 3.3 µs for a forecast, and 17 for sending a datagram. It gave cfb79bc4 2.15 on the stretch, where real processes gave 1.96 to 2.30.

## Each change

Each row adds to those above it. Results move by about 0.03 by chance.

| The stretch | One manager | One, in that model | Twenty |
|---|---|---|---|
| f1db4f7, at its own costs | 0.61 | | 0.37 |
| cfb79bc4 | 1.55 | 2.15 | 0.41 |
| 48,000 looks a turn unless there is a pace, and fine steps where devices settle at once. The steps alone are 0.08 | 0.99 | | |
| When a job's first nodes agree on a turn, all its wants go to their new levels | 0.94 | | 0.36 |
| A node that becomes pinned in a dip counts for a rise | 0.92 | | |
| Spare watts wait on the nodes that are in a dip | 0.90 | | 0.33 |
| A turn sends the largest changes of all enclaves, and not whole enclaves | 0.69 | 1.31 | |
| While grants wait, quiet nodes get no forecast, and a job that turns gets none until it is over. Each alone gives 1.17 in the model | 0.70 | 1.10 | |
| While grants wait, alarms join the backlog | 0.64 | 0.95 | |

The turn rule alone did little for one manager, though it was the change that we expected most of. That manager was busy sending small cuts and spare watts, because they shared an enclave with large ones.

**The first rule hurt other loads.** With three nodes as a quorum, a job whose nodes turn up to 2 s apart went from 0.28 to 1.36, and some parallel jobs lost a half more work.
So a turn now takes six nodes, a job in lockstep has none, and a job that stays out of one has none for 30 s. Two files of such skewed jobs are then at 0.29 and 0.50, from 0.28 and 0.42.
24 other machines of parallel jobs lose 2.2% of their work, against 2.3. Quickly dipping jobs went from 2.04 and 2.25 to 1.80 and 1.16, and a sawtooth from 0.19 to 0.21.

## Rises under a sensor with a window

The rule gained nothing on `inband` at first. It takes a silent node for one that has not turned, but a node that has only outgrown its cushion says nothing until its renewal.
A job's first rise out of a dip took 0.6 to 1.2 s. Now six such reports, with no free reading between them, end the dip.

| | Without | With |
|---|---|---|
| 20 of `hard/striped`'s jobs, with no circuits | 2.07 | 1.54; 1.61 with four reports |
| 20 s of `inband-day`, before the exception below | 1.38 | 1.32 |
| Its stretch, whose dips are short | 2.00 | 1.99 |
| A job that dips every 560 ms | 4.34 | 5.53, and 4.34 once brief phases were left out |
| A sawtooth | 0.39 | 0.59, and 0.44 once a rise could be refuted |

## What lost

None of these was committed.

| Idea | Result |
|---|---|
| Rebalances at no price, which was the suspect for the real `halcyon-day` | 0.58, 0.57, 0.59 against 0.55, 0.59, 0.58 on real processes |
| 12,000 looks; 200,000 | 1.03 against 0.76; 0.75 against 0.69 |
| The mean change as the least that is sent, with no sort | 0.74 against 0.69 |
| 400 or 500 grants a turn | 0.03 less, but 0.10 more in the model |
| No spare watts while grants wait; raises counted six times; no reports that only show a cut | Nothing beyond chance |
| Forecasts of quiet nodes stand for 2 s, not 100 ms | The whole day 0.467 against 0.454 |
| Spare watts on dipping `inband` nodes | `hard/striped` 2.34 against 2.19 |

Agents that [give watts back](fewer-datagrams.md) by themselves would save two of a fall's three messages. They went with the old estimator, and were not built again.

## Real processes

Builds ran alternately on an idle machine, on seeds that nothing was tuned on. These are 15 s stretches, on 16 cores each.

| | One manager | Twenty |
|---|---|---|
| Seeds 611 to 613: f1db4f7 | 1.11, 1.13, 1.03 | 0.56, 0.54, 0.54 |
| with the changes switched off | 2.30, 2.17, 1.96 | 0.65, 0.68, 0.66 |
| up to the largest changes first | 1.59, 1.80, 1.68 | 0.55, 0.59, 0.58 |
| the same with wide steps | 1.89, 1.79, 1.88 | |
| Seeds 721 to 723: f1db4f7 | 1.29, 1.10, 1.31 | 0.57, 0.51, 0.55 |
| all changes | 1.89, 1.44, 1.32 | 0.65, 0.58, 0.59 |

The first pair of the last two rows waited 11 and 17 s for its host. With twenty managers, all of the remaining gap is in the first second, which was not traced.
`hard/striped` misplaced 2.42, 2.50 and 2.43 on 32 cores. It was not run again with one core for each root.

## Whole days

**`lone-manager` and `inband-day` miss their targets.** The real days ran three at a time, on 8 to 14 cores each, alternately with f1db4f7, on seeds 831 to 833. Each round waited 3 to 29 s for its host.

| | f1db4f7 | Now |
|---|---|---|
| `halcyon-day`, simulated | 0.28 | 0.272 |
| real | 0.41 | 0.42 |
| `lone-manager`, simulated | 0.41 | 0.454; 0.359 at f1db4f7's costs |
| real | 0.73, 0.92 | 1.24, 1.42 |
| `inband-day`, real | 1.83, 1.81, 1.99 | 1.92, 1.89, 2.05 |
| its `start_ms` p99 | 2,000, 1,750, 1,650 | 1,240, 1,080, 2,480 |

No lease ran out. **The run that misplaced 1.24 broke a promise,** and its report was not kept. It was presumably `reuse`: on an overloaded host, the same day broke only that, while small jobs turned over.
There cfb79bc4 broke it too, and so did wide steps. Run at the same time on 24 s of that day, they misplaced 3.74 and 3.25, against 3.04.
The lone manager takes 0.83 of its core, and three quarters of the gap is in swings. `inband-day` leaves less unused than before, but loses more in swings and in transit.

With 600 grants a turn the simulated `lone-manager` gives 0.435. That was not taken, since shorter turns lost once passes had a price.

## The lone manager again

The throwaway model was built again: 1.8 µs for a message, 19 for sending a datagram, 15 for a pass and 3.3 for a forecast. Each row is by itself, on 15 s of seed 71301, one run.

| | `misplaced_pct` |
|---|---|
| As it was | 0.88 |
| Forecasts cost nothing | **0.62** |
| **No forecasts for a new job that leaps anyway** (kept) | 0.77; on another seed 0.69, from 0.79 |
| Small changes wait up to 30 ms to share a datagram; those of wants up to 100 ms | 0.91; 0.92 |
| Wider steps | 0.89, and far worse on real processes |
| Falls under 3% are overlooked | 1.00 |
| 300 grants a turn; 2,000 | 1.04; 0.99 |
| No forecast for a node that has just been cut | 0.89 |

**So the regression is the forecasts' time at a swing's start,** though they are only a seventh of the manager's CPU. We had guessed the datagrams, which are two fifths.
On real processes, with four builds side by side on 8 cores each, seeds 71301 to 71303 gave:

| | `misplaced_pct` | Slowest start, ms |
|---|---|---|
| f1db4f7 | 0.93, 0.96, 0.88 | 760, 900, 680 |
| bb137ff7, which has that change and cheaper forecasts | 1.03, 1.10, 1.03 | 980, 3,840, 3,060 |
| Turns always put forecasts off | 0.97, 1.08, 0.95, and the last **broke `reuse`** | 1,960, 2,680, 2,780 |
| That with wider steps | 1.24, 1.19, 1.25, and the last **broke `reuse`** | 1,470, 3,520, 1,580 |

Only those two verdicts were kept, and not the reports. But with 32 µs a datagram, the model broke `reuse` on 40 s of the same seed, and had the slow starts too. Both came from the pace.

| In that model | `misplaced_pct` | Longest shortfall over 0.5%, s | Slowest start, ms |
|---|---|---|---|
| Before | 0.92 | 12.3 | 2,770 |
| **An idle node's flag proves a rise.** Under a pace, its probe of 4 W was skipped for up to 3 s. The other rows have this too | 0.91 | 11.9 | 940 |
| **No want stands over 1.5% above a free reading,** however busy the manager is. It costs 5% more forecasts | 0.88 | 5.8 | 940 |
| No forecast stands at all under a pace, for 17% more | 0.87 | 5.2 | 910 |
| Nodes skip no small changes | 0.96 | 12.6 | 1,820 |
| A pace begins at waits of 25 ms, not 10 | 0.84 | 4.0 | 690 |

The two in bold were kept. With 40 µs a datagram `reuse` still breaks, unless the last row is added. That is the next thing to try: it was left out only because it has not been run on a full machine.
