# Does it hold a campus at its meter?

`metered-campus` has 20,736 four-GPU nodes in four halls, with 139 MW of nameplate behind a 115 MW meter. Half are capped only through slow BMCs.
In its 240 s two leaders die at the peak, the meter freezes for a minute, and the cap is cut by 30% for 35 s. It plays as 220 real processes on about 5 cores.

**The target is missed.** It asks for every promise, no drops and no worn nodes, the cut met at the meter in 15 s, a `feed_use_pct` of 95, and at most 0.8 of the best rival's lost work.
The safety promises, the wear and the cut are met. `reuse`, the drops, the use and the work are not.

## Three fresh seeds

They ran side by side, at "Spend budgeted writes with low jobs, stragglers and storms in mind". The estimator for `gpu` nodes changed once more after that, and that code has not played a whole campus.
**The host was starved:** other work kept its 32 cores at a load of 290 to 475, and the processes got 3.8 cores where they use 5. Each run logged over 120 takeovers by managers, which no fault asked for.

| Seed | 82101 | 82102 | 82103 |
|---|---|---|---|
| `cap`, `floor_on_cutoff`, `cap_change`, `one_enclave`, `feed` | held | held | held |
| Breaks of `reuse`, on `gpu` and on `redfish` | 28 and 7 | 35 and 14 | 72 and 8 |
| `floor_drops` | 15,689 | 12,726 | 19,063 |
| `worn_nodes` | 0 | 0 | 0 |
| The feed is under the cut for good after | 8.2 s | 8.4 s | 8.8 s |
| The cut is called enforced after | 16.0 s | 15.5 s | 15.0 s |
| `feed_use_pct` | 91.5 | 90.6 | 92.0 |
| `margin_pct` | 6.5 | 7.6 | 5.3 |
| `feed_peak_pct` | 95.8 | 93.6 | 94.8 |
| `work_lost_pct` | 28.7 | 29.3 | 27.8 |
| That of the 1 s poller with priorities, which has no host to starve it | 21.5 | 22.2 | 18.4 |
| The ratio | 1.34 | 1.32 | 1.51 |

These are worse than the [earlier runs](#the-way-there) on a less crowded host. The drops and the `gpu` nodes' breaks point to the host, but the planner for BMCs changed in between too, and no run on real processes tells the two apart.
In the simulator, with 2,048 nodes and eight enclaves in each hall, the final code loses less than the earlier: 21.4, 16.3 and 20.3 on three seeds, against 21.9, 17.8 and 21.3. Each of those has no drops, and breaks `reuse` once.
A whole campus has never been played on an idle host. That is the first thing to do next.

**The rivals** get the run's own ceilings. One play of one tuning takes 3 to 5 minutes at this size, so they were tuned on seed 1 with 1,728 nodes, which can only flatter wattlease.
On seed 1 at full size an equal split lost 20.4, the 3 s and 9 s poller 21.9, and the 1 s poller with priorities 17.9. Wattlease's best there was 21.9, which is **1.22 of the best rival's**, and more than an equal split loses.

## Where the work goes

This is seed 2, the run with no drops, which lost 21.9.

| Part | Points | |
|---|---|---|
| The margin and the frozen minute | 10.1 | What the ideal itself loses under the run's ceilings. To reach 0.8 of a rival that loses 18, the sharing would have to lose about 4, where the rival's loses about 8 |
| The sharing | 11.8 | The causes below were traced, and not weighed apart |

- **A large synchronous job on BMCs collapses.** At its start a few nodes are at their floors with no write in hand. The others wait for them, read low, and are cut from 4.95 to 3.35 kW. On seed 1 that job lost 57% of its work. The planner has since got a guard for it.
- **Small synchronous jobs of high priority climb slowly,** on both devices, since nodes that wait at barriers do not look held. The breaks of `reuse` that were looked at, 8 of the 24 in the last two quieter runs, were all such jobs.
- **A takeover during the cut takes every node to its floor** for about 8 s. That came on seed 2, with no fault to ask for it, and was not traced further.

## The way there

All are single runs on real processes, on a host of 32 cores that other work kept at a load of 90 to 240. The first two records are lost, and their seeds are not known.

| Run | Safety | `reuse` breaks | `floor_drops`, `worn_nodes` | `feed_use_pct` | Work lost |
|---|---|---|---|---|---|
| The first ever | broke `feed` for 10 s by 3.3 MW, `cap` and `cap_change` | some | 11,926 and 3,296 | | |
| The second | held | 207 | | 87.9 | 36.6 |
| Seed 1, once the lab kept up | held | 39 | 0 and 0 | 93.0 | 27.1 |
| Seed 1, once raises were left to land | held | 8 | 1,016 and 0 | 93.9 | 21.9 |
| Seed 2, the same code | held | 16 | 0 and 0 | 93.1 | 21.9 |

The 1,016 drops came with takeovers in three halls within two seconds, where the scenario has no fault, so the host had most likely stalled.

**The reader was not wrong.** It had taken 11 MW of other loads for 25 to 31 MW, and the guess was that a site's sums of the draw are late or lack the BMCs. A trace showed sums that were whole and 4.2 s old.
The meter itself read less than the nodes drew, since [the lab had fallen behind](bugs/lab/lab-fell-behind-a-campus.md). That could explain the first run's `feed` too. It cannot explain its `cap`, which has not come again and was not traced.

**A small campus hid the next fault.** With 1,728 nodes every promise held, and 19.6% of the work was lost. But that has one enclave in each hall. With twelve, [a quarter of the BMCs' raises were withdrawn](bugs/sharing/raises-withdrawn-in-flight.md) before they landed.
On 10,368 nodes for 30 s, that fix alone took the work lost from 31.0 to 18.2, and the breaks of `reuse` from 8 to 0. A reduced scenario must keep the tree's fan-out, and not only its shares.

## Why the meter gains so little

With no meter the nodes would have 95.0 MW, which is the cap less `other_most`. The other loads are mostly 11 to 17 MW, and the ceiling never passed 96.6. In a calm minute the reader needs this much above them:

| Part | MW | Could it go? |
|---|---|---|
| A little over two rises of 2 MW | 4.2 | No. A reading is 4.2 s old, the roots need 3 s to miss a dead reader, and a lowering may take 11 s. That leaves 2 s of readings that are worth one rise, and the draw swings by 3 to 5 MW from one second to the next |
| The meter's 1% | 1.1 | By half, if an operator could say that the error is fresh in each reading. A real meter's is mostly not |
| Swings and misdating, in a window of 26 readings | 0.6 | Hardly |
| Gaps in the BMCs' samples | 0.2 | With energy counters |
| Steadiness | up to 1 | For more cuts, which cost BMCs their writes |

That is 5.3% of the cap before steadiness, so **a use of 95% is out of reach** while the other loads are under 14 MW, even if no watt were stranded. Above that, `other_most` bounds the margin.
After a step of 20 MW the windows need about 25 s to be good again, and the scenario has four such steps and the frozen minute. So a better reader could gain about 1 MW for about a quarter of the run. We left it alone.
The starved runs had margins of up to 9 MW, which this does not explain. A takeover leaves up to 3 s of an enclave unmeasured, which counts as other loads, and that is the likely cause.

## On idle cores, beside 0.6.0

Twelve fresh seeds (29310 to 29313, 29320 to 29323 and 29330 to 29333) were played on real processes on 32 idle cores, by 0.6.0 and 41bfba6f in turns.

| | 0.6.0 | 41bfba6f |
|---|---|---|
| Runs that broke `reuse`; breaks in all | 12; 47 | 12; 48 |
| Mean `work_lost_pct` | 21.3 | 20.6 |
| Mean `misplaced_pct` | 10.3 | 10.6 |

No node fell, and no other promise broke. So the starved host explains the lost leases of the first runs, and not `reuse`.
In two simulated campuses of 2,560 nodes, all three breaks were of small parallel jobs on `redfish` in several enclaves. [One cause](bugs/sharing/redfish-early-waits-pass-for-a-need.md) has been fixed since.

## The audit

It took about 20 core-minutes, and several minutes of that on one core. Each change was found by a profile, and they were timed only together.

| Change | What it saves |
|---|---|
| The due work is played once | Behind a meter it was also played under the ceiling, and that result was dropped |
| A node's demand is followed with a cursor, and the ideal run tells of its changes | A search of the node's past in each of 24,000 ticks |
| The replay keeps each node's bound at hand | A wait for memory for each node and tick |
| The lowest ideal of the last 12 s comes from two stacks | Up to 120 steps for each node that is owed |

On a record of 1,728 nodes the CPU went from 53 to 20 s, in one run each, and the report was the same to the byte. A whole campus now takes 5 to 8 core-minutes. Most of that is five solutions of the ideal in each tick.
