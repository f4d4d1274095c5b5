# Why do the slowest starts on slow devices take 13 s?

Mostly because their raises were passed by newer and larger ones. Raises that have waited for one handover now go first, in all enclaves.
In the simulator that takes 3 to 5 s off `start_ms` at p99 on `bmc-day`. On real processes it beat 0.6.0 in only one run of three. **The target of 8 s is missed.** Figures are simulated, once a file, unless they say otherwise.

## The limit

A `bmc` has a `write` of 0.5 s, a `settle` of 1 s, and a reading each second over a window of 1 s. On a full machine a raise needs another node's cut first.

| Step | `bmc` | `gpu` |
|---|---|---|
| A handover: a cut lands and settles, and the raise lands | 2.05 s | 1.3 s |
| The first whole reading under the new setting, at worst | 2 s | 1.2 s |
| A start whose first guess is high enough: one handover | 2.05 s | 1.3 s |
| One that needs a second raise, or has no notice: two handovers and a reading | 6.1 s | 3.8 s |

A job in ten has no notice, so the limit for the slowest 1% is about 6.1 s. Without a notice, a start in the rest of the estimator's cycle can take 3 s more.

## Where the time went

Three days of 9,600 nodes have 2,628 announced starts. Each cell is the time until the job's mean first had 95% of its ideal, at p50, p90 and p99, in seconds.

| | Before | With overdue raises first, and [the stride](#what-lost) |
|---|---|---|
| Its want | 0.1, 4.0, 8.4 | 0.1, 1.7, 4.1 |
| Its share | 0.1, 3.9, 8.4 | 0.1, 2.0, 4.4 |
| Its offer | 2.4, 7.2, 12.4 | 2.0, 4.5, 8.3 |
| Its draw, with the 344 unannounced starts | 3.0, 7.8, 12.9 | 2.8, 5.4, 8.9 |

The notice and the messages take milliseconds. About 1.4% of the cap is always settling, so as many watts of raises always wait. Three rules decided whose:

- The root served the enclave with the largest raise first, in full. One new job of 8 nodes is a small raise, and sat at a third of its share for 4 s.
- A manager evened out what its nodes lacked, so the last tenth of each raise waited behind the first part of every later one.
- An enclave spent the watts of its own cuts on its own newest raises, and handed back only the rest.

Yet no raise need wait for long. The shares always fit the cap, so the cuts that pay for a rise are made with it, and have settled 1.5 s later.

## The design

A raise is *overdue* after one `write` and one `settle`, or twice that if it is under a 32nd of the range. Its age is the mean over its watts.
A manager serves overdue raises first, and says in its ask which part may wait. The root shares the settled watts among the overdue parts first.
While those find too few it is *pressed*: managers then hold their newer raises back, and do not ask for them.

All this applies only where [slow nodes may stay near their shares](cost-of-a-move.md), so not beside quick devices or under a ramp. A root of 0.6.0 ignores the ask's new byte, and all of an older manager's raises count as overdue.
Beside nodes with budgets of writes the root is never pressed. Their raises are all due at once, and with it 14 of 100 `redfish` seeds failed, against 7 before and 8 without.

## What each step gained

Six days of 1,920 nodes, which were tuned on. Rows with † also have a stride.

| | `start_ms` p90; p99 | `misplaced_pct` |
|---|---|---|
| Before | 7.7; 11.8 | 5.11 |
| The root alone shares settled watts in proportion | 7.7; 12.2 | 5.12 |
| Managers alone put overdue raises first | 7.0; 10.3 | 5.11 |
| Both, with overdue parts first at the root | 6.9; 10.0 | 5.12 |
| That, but overdue after 0.8 s | 7.3; 10.8 | 5.12 |
| That, but only new jobs' raises go first | 6.5; 13.0 | 5.11 |
| † Overdue first; the same with no band for slight changes | 6.6; 9.2 and 6.9; 9.4 | 5.16; 5.20 |
| † Newer raises give way | 5.6; 8.1 | 5.27 |
| † That, except raises back into watts that the node still holds | 5.8; 8.2 | 5.13 |
| **That, with no stride** | 6.3; 9.7 | 5.09 |

| | Before | Now |
|---|---|---|
| Three `bmc-day`s: p99; misplaced; changes a second | 12.6–15.8; 5.06; 5,420 | 9.6 over all three; 5.10; 4,905 |
| Six synchronous days of 1,920 on `bmc`: work lost; misplaced; `owed_job_pct` | 12.93; 5.63; 8.7 | 12.59; 5.62; 7.0 |
| Two on `gpu`, with an early form: work lost; p99 | 10.38; 9.1 | 10.09; 8.5 |
| Twelve mixes on `bmc`, likewise | 6.92; 6.3 | 6.91; 4.1 |
| The scenario of `noisy-small-step-earns-leaps` at 8 phases: `owed_pct`, of 5.5 allowed | 4.1 | **4.5** |

The last row is a cost: a needless leap is now served as promptly as any other raise. The leader also makes about two fifths more log entries, 20 a second against 14 at 1,920 nodes.

## On fresh seeds

These are `bmc-day`s of seeds 28101 to 28103. The real runs alternated, each on 7 or 8 cores of a busy machine. 0.6.0 also has other weights.

| | `start_ms` p50 | p99 | `misplaced_pct` | Changes a second |
|---|---|---|---|---|
| Simulated, before | 3,130, 3,240, 3,270 | 13,610, 16,920, 14,740 | 5.20, 5.26, 5.09 | |
| Simulated, now | 2,950, 3,100, 3,030 | 10,110, 13,900, 9,850 | 5.26, 5.30, 5.14 | |
| Real, 0.6.0 | 3,200, 3,220, 3,250 | 13,940, 13,940, 12,500 | 5.21, 5.36, 5.16 | 5,638, 6,003, 5,456 |
| Real, now | 2,960, 3,070, 2,910 | 9,820, **15,650**, **13,610** | **5.43**, 5.33, **5.22** | 4,972, 4,743, 4,621 |

No run broke a promise or lost a lease. In the second day, simulated, the slowest jobs had shares 100 to 250 W under their ideals for 15 s, and offers 30 to 100 W under those.
Such a job passes the score's 95% only when its ideal happens to dip, so the p99 is unsteady. The third day's gap between the simulator and real processes was not traced.
Ages that a wavering share cannot dilute changed nothing there, and one patience for slight raises too made it worse.

## Other slow waits

- **`gpu` behind a meter.** In one `metered-day`, five of the six waits over 60 s were on `gpu`, while the meter was frozen or the cap cut. Their shares were 580 to 960 W under the ideal, and the offers within 4% of them.
  The score's ideal includes the meter's margin, so no quicker handover would end these waits.
- **Floors of all 9,600 `bmc` nodes.** In the simulator the last is acknowledged 4.5 s after a raise and 4.1 s after a lowering, and nine tenths after 4.0 and 2.0 s. The limits are 3.1 and 1.55 s.
  The 10 to 12 s that were seen on real processes were not reproduced, and the wait for sensors before "enforced" was not timed.

## What lost

Each row is on top of what was shipped, on eight days of 1,920 nodes and the six synchronous ones.

| | p99 | Misplaced | Work lost |
|---|---|---|---|
| Shipped | 9.8 | 5.30 | 12.59 |
| The stride: a new job that draws all its setting wants 40% more | 8.7, and one break of `reuse` | 5.34 | 12.8 |
| That, and a first guess of at least 85% of the range | | 0.3 more on shapes, and `arrays` broke `reuse` | |
| The stride, and a node that ends a job keeps its watts until its next reading | 9.1 | 5.26 | 12.8 |
| Those, with new jobs' raises overdue after 0.5 s and others' after 2.2 to 3 s | 8.2, also at 9,600 nodes | 5.29 | 0.3 to 0.5 more, on three of the days |
| The stride, and a pinned job returns at once to a recent peak | 8.8 | 5.35 | 12.87 |

The stride is "Keep a new job that draws all it is given well ahead of its setting". On six fresh days it took p99 from 9.5 to 8.8, for 0.04 more misplaced.
None of these meets the target, and each costs work, so none stayed. Keeping a job's watts after its end pays only since the day's jobs follow each other within a second.
Longer waits for low jobs or for free nodes, a wider band, and smaller margins for idle nodes gained nothing.

## What stands in the way

- **The networks creep.** From a first guess of about 80% of the range they rise by some 30 W a second, though every node is pinned. That is the stride's second. It needs training, on a model of the sharing that has overdue raises, which the trainer's has not.
- **The level is under the ideal's.** With the stride, most of the slowest 1% had their shares within 3% for seconds, but the shares were 150 W under the ideal. Dips of 1 to 3 s are too short to lend, and held 40 W for each node of the machine.
  Most jobs of the day want nearly their whole range, so few watts move the level far.
