# Demand that wanders

[Forecasting](forecasting.md) has replaced the estimator that this entry describes.

**Problem.** On MLPerf's measured power the 1 s poller beat wattlease on every slow device: 4.02% against 6.34 on `bmc`. An earlier breakdown
left 1.3 points unexplained. Plotting single nodes' demand, ideal and setting showed them at once. Inside a dip the demand drifts by a few
percent, passes the margin, and the node leaps to its peak. Three such nodes were a quorum, so the whole job leapt with them, two to five
times in each dip. The drawn days have two clean levels, so they never showed it.

Figures are `misplaced_pct` in the simulator, one run each, on 1,920 nodes. The days are rough ones of seeds 1 and 2. Runs that differ only
by chance differ by about 0.02 on `inband` and 0.05 on `bmc`. MLPerf's traces were tuned on, so they are no blind test.

## What was kept

| | MLPerf, `bmc` | MLPerf, `inband` | MLPerf, `ideal` | Days, `bmc` | Days, `inband` |
|---|---|---|---|---|---|
| Before | 6.34 | 2.26 | 0.48 | 5.87, 5.91 | 1.64, 1.59 |
| A first rise needs a quarter of the job; a fall is followed only if dips outlast the device; lookouts; doubted rises | 5.21 | 2.02 | 0.41 | 5.74, 5.84 | 1.62, 1.55 |
| And the new [probes](probes.md) | 5.28 | 1.92 | | 5.73 | 1.62, 1.54 |
| And a margin in dips of 1% of the depth for each second of a round trip (2fa4209) | 4.69 | | | 5.74 | |
| The best 1 s poller | 4.02 | 2.63 | 2.34 | 6.11 | 4.59 |

- **Lookouts.** A margin in a dip is about 100 W on `inband`, and every node paid it to learn one fact. A quarter of them are enough.
- **Doubted rises.** When over 70% of a job's recent rises were taken back within a round trip, a node first gets 15% of its rise.
- **The wider margin** is only for devices on which the promise of `reuse` allows 4%. On all devices it failed 10 of 1,140 seeds.

## What lost

| Idea | Result |
|---|---|
| No following at all | MLPerf on `bmc` 5.10, but the `inband` day 2.08. |
| Doubting every rise until a job has proved itself | The `bmc` days 7.2. |
| Doubt learned for the enclave, not the job | The `bmc` days 0.2 worse: swinging jobs' short rises made all others wait. |
| Doubting from 30% or 50% in vain | MLPerf on `bmc` 5.9 to 6.4. Its rises are ramps, so an early leap is often right on so slow a device. |
| Asking a quarter only on slow devices | The `inband` days 0.01 better, and MLPerf on `inband` 3.36. |
| Cutting to the last dip's level at the first blurred reading | 0.01 better on the days, 0.06 worse on MLPerf. |
| Holding steady nodes 0.2 or 0.5 of their noise under their means | 0.03 and 0.15 worse on `inband`. |
| Letting slow nodes skip small changes, by their `write` | No gain on any device, and at three times that `reuse` broke. |
| Waiting out first dips from the start | With a longer wait, the `bmc` days 0.04 better and MLPerf 0.5 worse. |

## Slow writes with no settling

With `write` 500 ms, no `settle` and a 1 s sensor, watts in transit are 2.1% of the cap against the poller's 0.5. The gap between two jobs is
just longer than [patience](patience.md) waits there. Six days:

| | Mean | `reuse` broke |
|---|---|---|
| Wait 1.2 handovers (kept) | 6.03 | 0 |
| And one `write` more | 5.72 | 0 |
| And two | 5.44 | 1 |
| Two more, but nothing is kept while probes rest | 6.04 | 0, and on MLPerf |
| The best 1 s poller | 5.21 | |

Such a device is allowed only 0.5% of the cap owed, and watts that wait on idle nodes are owed to somebody. A longer wait moves towards that
promise's edge, and six runs cannot say how near it one `write` more is. So wattlease stays behind the poller on this device.

Commit 54810f6 learns the best of five waits from what each would have lost. On the first of those days it scored 5.96 against 5.86 for the fixed longer wait,
and it was no better on four other devices.

## Wrong guesses

- **A late rise is cheap.** Nodes almost never draw more than their ideal, so I took it that watts kept from a rising node are used well
  elsewhere. That holds for one node. When a large job rises, the ideal of all others falls with it.
- **The days had much left to give.** On `bmc`, 3.9 of their 5.8 points are dips and gaps that end before a watt could move, and the poller loses the same. On
  `inband`, ten tunings of lead, trust, quorum and depth moved nothing by more than 0.03.
