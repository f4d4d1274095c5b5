# Bounding how long an estimate can be wrong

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

**Left.** The three days that break have a 500 ms write, a settle under 500 ms, and 3% error or 2% bias. With no noise, a node that is held low is owed
all of it, and one that is held high wastes all of it. Most that break have an error or a bias of 2% or more. On some with nearly exact sensors the level creeps up instead, as pinned readings are given too wide a range.

A day of 2,400 nodes with a 200 ms write, a 400 ms settle and 2% error also breaks, as it did before, and by more: its best moment in the worst 10 s
owes 1.1% against 0.5 to 0.7. Jobs ending and dipping keep 3% of the cap unused all that time. I did not find which change widened it.

Of 250,000 seeds at 97111d7, 5 missed `reuse`. Four led to changes here, and one is owed to the sharing's steps. Seed 14550 is left: its job ends late, on the
slowest device, with the demand still at its highest, and finding that takes two handovers.

At 81d6946, 1 of the first 200,000 failed. In seed 67768, six nodes with a 2 s settle and 2% error keep over 4% of the cap in margins and probes, since a probe
there lasts longer than the gap between two. Ending a watch whose margin is only partly granted, which it also showed, does not mend it.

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

Not built: probing all nodes at the same instants. It would satisfy `reuse`, which needs only one good moment in 10 s, and waste no less.
