# Following and foretelling a job's turns

[Forecasting](forecasting.md) has replaced the estimator that this entry describes. A smaller rule for turns [came back later](swings.md).

**Problem.** `hard/fast-swing` misplaced 4.48% on real processes against a must of 2.9, nearly all of it in the time from a turn until its watts
have moved. An agent could not foretell a turn better than its one sensor times it, which is to 50 ms.

**Chosen.** The manager times a job's turns from many sensors, and moves the watts a little before a regular one. It trusts a rhythm only while the
phases' scatter is under the time that it would save, and gives a guess up once the phase is overdue.

| `misplaced_pct`, one run each | Waiting for reports | Foretelling |
|---|---|---|
| `fast-swing`, real processes, with the incremental pass, on a busy machine | 2.59 | 1.40 |
| The same in the simulator, 2,304 nodes | 2.15 | 0.96 |

On an idle machine at d1b90a9, three runs each: `fast-swing` 1.63 (1.51 to 1.71), `noisy` 1.05 (1.05 to 1.06), and `flicker` 11.38 (11.37 to 11.39)
at 1.9 (1.6 to 3.4) changes a node a second. With three times as many busy processes as cores, `flicker` was 11.6 to 11.8, and one `fast-swing` 7.9.

## Jobs whose nodes turn apart

A job of 100 nodes on `inband` works for 2.3 s and dips for 0.46 s, each within 20%. Simulator, one run each.

| Skew | 0 | 150 ms | 400 ms |
|---|---|---|---|
| Nothing is foretold | 2.23 | 1.92 | 1.71 |
| All nodes turn with the first | 1.68 | 1.56 | 1.91 |
| Each as late as it was before (chosen) | 1.75 | 1.66 | 1.59 |
| The last two on `ideal` | 0.23, 0.24 | 0.72, 0.41 | 1.26, 0.45 |

The agents' own foretelling was worth 0.07 on the `inband` days, and 0.015 beside the manager's, so it was removed. A job that was not announced now has none.

## What counts as a turn

Three reports were a turn. With 64 noisy nodes in a dip, three false alarms come every second or two, and each raised the whole job. Now a node that
comes back cancels its own report, and a turn needs a tenth of the nodes.

| Quorum | `noisy` | Theta with MLPerf on `bmc` | `small-day` |
|---|---|---|---|
| 3 | 1.54 | 8.09 | 0.409 |
| 15% (10% was chosen later) | 1.09 | 7.46 | 0.416 |

A quarter gave 5.75 against 6.46 on MLPerf on `bmc`, but cost the `inband` days 0.04. Not following rises at all took the two worst `bmc` days from 5.71 to 6.49.

## Where the rest goes

Watts that nobody draws, as a percentage of the ideal, on days of 960 nodes:

| | After a fall | After a job's end | On their way to a node | Margins and noise | Whole score |
|---|---|---|---|---|---|
| `inband` | 0.65 | 0.15 | 0.22 | 0.39 | 1.75 |
| `bmc` | 2.3 | 1.4 | 0.7 | 0.2 | 5.35 |

All of this work took the `inband` days to 1.70, and left the `bmc` days at 5.35.

**Wrong guess.** I expected each node's lateness to gain 0.1 on `inband`, since the late ones can be cut in time. They are. But the first half of a large
job already frees all that the others lack, and that half cannot be foretold.

On `bmc`, a dip or a gap of under 2 s loses its whole length if it is waited out, and a handover if it is not. Ten tunings moved the days by under 0.07.
On MLPerf the poller still wins, by 4.0 to 6.3.

## Flicker

A dip of one sample was exactly as long as the limit for leaving a dip alone. After one longer dip the learned mean came down to the limit and never under it,
so the node chased flicker for good: 12.35 at 24 changes a node a second, on a busy machine. The limit now counts the controller's own delay.
Letting a long dip go on through rises that came to nothing had the same end, so it does so six times at most.

By accident, one simulated run that chased flicker found its rhythm and misplaced 3.5%, at 57 changes a node a second. The target allows 3, so it was not pursued.
