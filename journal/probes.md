# Bounding how long an estimate can be wrong

[Forecasting](forecasting.md) has replaced the estimator that this entry describes.

**Problem.** At 4703c60, 7 of 200,000 seeds missed `reuse` on slow devices, and it broke under steady load on half of the other devices tried.
No belief of a gauge had a time limit of its own.

Figures are from `simulate score`. Days have 960 nodes and are means over seeds 1 to 4 of the public generator. The sweep is 40 devices drawn
within the limits (`error` to 3%, `bias` to 2%), each with a day of 480 nodes and three steady loads of 256 under a cap that binds: half of the nodes
idle; a job with 2% noise beside a low-priority one; the same with no noise.

## What kept a node from its watts

| Cause | Change |
|---|---|
| A margin is a small raise, and waited behind large ones for up to 10 s | The want triples its margin after each round trip with no free reading. |
| A steady node's margin was a few watts, which the sharing never granted | A probe's margin is at least a step of 3% of the range. |
| The wait for a probe stood still while the sharing held a node low | It runs on, up to the point of trying a margin. |
| After a dip a node went back to a remembered level, and probed only later | It has a margin until a reading confirms the level. |
| Rounding put a small node's setting under its level, so it seemed throttled and never probed | Only a setting a whole step under the level counts as that. |
| A node kept its watts through a dip for up to 7 s, and such waits chained | 2.5 s at most. 3.5 s scores the same on `bmc` (5.35). |
| It did so even for a fall that its setting had hidden, or after a rise that came to nothing | The wait counts from when it was last known to be busy. |
| False rises cut a long dip into short ones, so the next was waited out whole | They no longer end it. MLPerf on `bmc`: 6.51 to 6.24. |

The first replaces a second, timed way of deciding that a node has risen.

## Cheaper probes

A probe used to be a whole margin, every 2 to 7 s, whatever the readings showed. But any free reading proves that the level has not risen. So it now
restarts the wait, and a probe first tries the setting under which half of the readings are free.

| Devices of 40 on which `reuse` breaks | Day | Half idle | Noise | No noise |
|---|---|---|---|---|
| 4703c60 | 3 | 23 | 20 | 22 |
| Free readings end a probe; pinned ones stand for a range | 4 | 21 | 12 | 21 |
| And a shorter watch, a smaller first try, and holding back half of the probes' waste | | 5 | 8 | 17 |
| And noise learned in the same way as the level (chosen) | 3 | 3 | 4 | 18 |

The day's score beats the best poller's on 39 of the 40, against 37 before. The other has a 500 ms write, no settle and a 1 s sensor: 5.88 against 5.75, from 6.45.

That left a noiseless job breaking `reuse` on half of the devices, and about one seed in 200,000 failing.

## Learning the gain, and probing together

The design at 58aec54 lost to that of 461f649 and 564e7ff. With no noise, the watts that stay owed come from three things.

| Cause | Change |
|---|---|
| A hidden bias holds each node that far from its demand | A reading over the setting, less the error, is a gain that the sensor has at least. The highest is kept, and a node is held a little low until it is known. |
| Pinned readings stood for a range, so only the noise's lower edge was learned, and the level crept up | With the gain known they count for what they are, plus what the noise hides. |
| A probe must be about twice the error high for a round trip, every 8 s: 0.6% on average with a 2% error and a 200 ms write | All like devices probe at once, by the root leader's clock. That wastes no less on average, but nothing is out in between. |

This sweep has 40 devices with `error` to 3% and `bias` to 5%, and 64 nodes, of which 50 run the steady job and 14 a low-priority one. The days have 480 nodes.

| Devices on which `reuse` breaks | Half idle | 2% noise | No noise | Rise of 12–16% | Rise at equal priority | Changes under 3% | No noise, near `max` | Day |
|---|---|---|---|---|---|---|---|---|
| 4a3340f | 4 | 4 | 17 | 17 | 1 | 18 | 16 | 3 |
| 4e6ef64 | 0 | 1 | 4 | 4 | 0 | 9 | 5 | 0 |
| Mean `misplaced_pct`, before | 1.20 | 1.67 | 1.50 | 2.57 | 2.29 | 1.89 | 1.24 | 3.94 |
| and after | 1.16 | 1.51 | 1.25 | 2.35 | 1.78 | 1.71 | 1.02 | 3.90 |

All that still break have a 3% error, but for four under small changes. [Devices](../docs/dev/device.md#what-a-poor-sensor-costs) has the arithmetic. It bounds this
way of averaging, not every estimator: pooling a job's readings would see a small change sooner, and was not built.

The days gained little. On 640 nodes and four seeds, with the changes to [turns](turns.md) of the same hour: `inband` 1.64 to 1.62, `bmc` 5.39 to 5.32, `mixed` 2.95 to 2.96,
`rough` 0.323 to 0.332, `halcyon` 0.297 to 0.306. Switching the new parts off one at a time won back only 0.002 of the last, so its cause is not known. The estimator grew by about 300 lines.

**A small job paid for everyone's margins.** Each noisy node on `ideal` leaves about 5 W unused, so 9,500 of them kept 64 low-priority nodes at their floors. They now yield
at the end of each cycle. That keeps the promise, which asks for one good moment in 10 s, but the small job is still short for most of the time. Yielding everywhere
cost `rough-day` 0.009, so it is done only in enclaves with few throttled nodes.

**Steps were worse than an equal split** on Aurora's flat trace, since half of the throttled nodes are under their shares: 0.111 on `ideal` against 0.06. Steps of half a
watt while the level stood still gave 0.099 with 70% more writes, as any dip ended them. Aligning the steps to the still level gives 0.046 with no more writes.
`inband` went from 0.165 to 0.13 and `bmc` from 0.18 to 0.14, so on those it is still worse than leaving things alone.

## What rare seeds showed

Seeds with only odd devices and further changes of demand showed these at one in 25 to 2,500.

| Seed | Cause | Change |
|---|---|---|
| 14550 at 97111d7 | A margin of a few watts was lost in the sharing's rounding, or waited behind larger raises: 7 s on `bmc` | A probe is at least 1.5% of the range, and a node's last few watts are served first. That mended 4 of 6 devices that found a rise too late; serving raises by age mended 1. |
| 67768 at 81d6946 | With a 2 s `settle`, a probe outlasts the wait for the next | Such a device keeps a small margin, and probes only after a run of pinned readings. Its test passes on the old code too: only that seed's luck kept 4% unused for 13 s. |
| 2097969 at 97111d7 | Not the steps: a level that was found under inertia stayed once the inertia had ended | The level is found again then. |
| New | A node's level followed its margin up, so the margin was never whole | Pinned readings under a margin are not learned from. |
| New | On a clock 5% fast, or when two writes landed at once, a reading held a setting that the agent did not count, and the gain came out too high | Windows allow for drift, and the gain is taken over the most that the node may have been let draw. |
| 55099 at f8b125e | A restarted agent learned a setting that was still settling as its sensor's gain. Its throttled node then seemed free for 30 s | No gain is learned in an agent's first `settle`. |
| 74191 at f8b125e | The deadline left no time for a reading that comes a sample late | It does now. Its test passes on the old code too. |
| 34942, 46946, 89098 and 99523 at 755d754 | With 500 ms writes and scarce watts, the rest at the end of each cycle cut every probe short | A probe under way goes on. |
| 439604 and 1000000014932 at 7e42a48 | A floor that had been lowered, and was still settling, was learned as gain | The old floor counts in what the node may have drawn. |
| 406319 at 7e42a48 | Just above a tier's bottom, a node whose aligned step came next was put back to nothing. So shares fell as the level rose, and no level used the budget | Only the lowest step is rounded away. |
| 1000000003412 at 7e42a48 | A probe's first try of 5 W was lost in the sharing's slack for 3 s, and the rise then came in two steps | **Not mended.** |
| 458588 and 460687 at 7e42a48 | Not looked into. The first passes since the two changes above | **460687 is not mended.** |

The test of a calm job with a 2% error passed on 114 of 120 phases of its sensors, and an unrelated change moved it to one of the six. Nodes sat about 0.4% above
their demand. Holding them lower by 0.07 of the error broke on none of 120, by 0.15 on 2, and by 0.25 on 25. So that device is close to the edge either way.

## Tried and dropped

| Idea | Result |
|---|---|
| Averaging pinned readings as they are, plus what the setting hides | No noise: 1.37 to 1.53 against 1.20. It must assume the worst bias, or the level sinks for ever. |
| Keeping the level under the highest free reading | Halves the loss on an exact sensor with no noise, but breaks `reuse` on 4 more devices with noise. |
| Weighing a free reading by the time since the last | No change. |
| Widening the noise after a false rise | MLPerf on `inband`: 2.31 to 2.73 against 2.41. The wider margins cost what the false rises did. |
| A first probe after 3 s, not 2 | The same on the days, but `reuse` broke on MLPerf on `inband`. |
| No margin except in a dip | `inband` days: 1.90 against 1.73. Jobs that start unannounced are found late. |
| Skipping small changes of the level on devices with slow writes | Never better, and up to 0.2 worse. |
| Waiting longer for first dips on `bmc`, or waiting unless most falls were long | Days 0.02 to 0.04 better, MLPerf 0.5 worse. |
| Asking for part of the margin first, on any ideal device | `small-day`: 0.42 to 0.44 against 0.416. Kept only for wide noise, where `noisy` went from 1.10 to 1.05. |
| Forgetting the gain after 100 to 200 readings | Each round lost a little of it, and the level rose to match: 2% in 50 s. It is now forgotten only when readings follow the setting down, or have relied on it for 30 s. |
| Making a probe last until the level's doubt was small | `reuse` broke on 2 more devices near `max`, and on none fewer. |
| A memory of 1 s for exact sensors | No better on any load. |
| Pausing every margin at the end of a cycle | `mixed-day` 3.03 against 2.96. Only margins older than 2 s pause. |

## Details beyond the manual

**Watts are scarce** under a limit when some nodes are far short, but under a tenth of the nodes would get more. Those few pay for every cushion, so steady
nodes then rest between all probes. If the machine's whole headroom is also under 0.8% of the floors for each second of their devices' delays, the machine is
*tight*. Idle nodes on slow devices then probe in turns, and a job that nobody announced can wait up to 70 s.
