# How do managers keep to a device's budget of writes?

A node moves only when that is worth a write, and its enclave asks the root for what its nodes then take. No node wears. [A trained planner](planning-writes.md) has since replaced the wants and the prices of moves that are described here. With those we still lost 1.1 to 1.2 times as much
as the best rival, against a target of 0.95, and `reuse` broke in one file of six. All figures are simulated, one run a file.

## The problem

A `redfish` node may change six times a minute, and a moved watt takes 10 s to arrive. Managers wrote it about 17 times a minute. Most of the loss was
[a bug](bugs/leases/slow-cuts-count-as-stuck.md), which also spoiled the [trial of rounds](trained-policy.md#budgets-of-writes).

The hard part is that a manager cannot refuse a cut. Any node's new want moves the level, the root lowers the offers, and the kernel must fit them at once.

## The result

These files were not tuned on: 36 mixes of synchronous jobs, 44 shapes, and 20 machines whose jobs span enclaves, of 256 nodes each. Cells are in that order. The second is energy misplaced, and the others are work lost.

| | Loss | Over the best rival's | Worn nodes, of 25,600 | Files that break `reuse` |
|---|---|---|---|---|
| Equal split | 12.69 / 7.50 / 8.86 | | | |
| Best rival, tuned on each file | 7.30 / 5.38 / 7.48 | | | |
| Before | 15.32 / 7.21 / 15.44 | 2.10 / 1.34 / 2.06 | most | 18 |
| With the bug mended | 10.81 / 6.60 / 14.37 | 1.48 / 1.23 / 1.92 | 21,844 | 13 |
| With budgets | 8.07 / 6.37 / 9.15 | 1.11 / 1.18 / 1.22 | 0 | 16 |

Eleven of the 100 lose over a point more than an equal split. Days whose jobs last 4 to 60 s are the worst case: 18.9 against the split's 12.8, on 128 nodes.
There a low job's nodes are cut, as priority demands, and the next large job starts on them before their watts can return.

On 12 workloads by another author, which were scored once and never read, the mean loss is 6.1, with no worn node and no broken promise.
One run of 128 nodes on real processes wore none either. It broke `reuse` for a high job that started on idle nodes.

## Designs

| Design | What happened |
|---|---|
| A dead band in each node's curve, so that the root never asks for a refused cut. Its sharing half is "Keep nodes within a band in their curves" | The nodes that could still move paid for all that could not, down to their floors. A job's nodes crossed their bands at different levels. One ranked machine lost 13 to 35%, against the rival's 6.2 |
| **The level comes from the true wants, and each enclave asks for what it takes** | Chosen. The same machine lost 9 to 12% before any tuning. A cut that is not made thins the raises, as it does for the rivals |

Each of these was found in a plot of one run.

| First version | What it did | Now |
|---|---|---|
| Cuts whenever a share fell | A small job never got watts from a large one, whose cuts were each too small | The root says when raises find no watts. Only then are nodes cut, the largest cut first |
| The offer fell to the ask at once | The kernel withdrew the raises that were still landing, which cost two writes each | The offer stays at what the nodes hold. 0.15 less work lost |
| Raises waited for 70% of their room | Under steady turnover that never came | After 0.6 s the neediest get what there is. Days: 23.7 to 20.5 |
| A node's last write needed 3% of its range | Crumbs used the writes that a high job then lacked | It needs 10%. Days: 20.1 to 18.9 |
| Spare watts in steps of a sixth | A job began with uneven watts, and kept them | Steps of 1/250 |

## Whose wants?

These are 127 files cut to 64 nodes, which were tuned on. All rows but the last use an early form of the asks.

| Wants | Loss | Files that break `reuse` |
|---|---|---|
| 0.5.0's estimator | 13.50 / 8.78 / 13.68 | 45 |
| The first trained weights for such devices | 15.93 / 7.44 / 13.97 | 45 |
| The highest recent reading, plus a step if pinned, untuned | 11.73 / 7.52 / 10.16 | 31 |
| That, tuned, with the final asks | 9.57 / 5.54 / 8.09 | 24 |
| Best rival | 8.23 / 4.35 / 7.43 | |

An evolution strategy varied 27 constants over 2,300 pairs of runs, with a price of 4 points on a break of `reuse`. It took four ideas to zero, and they were deleted: a margin beyond the sensor's error,
ignoring pinned readings at a known level, a longer step for lone nodes, and a higher want for jobs that swing. Forgetting a pinned guess once a reading answers it gains 0.2 on shapes.
Later trained weights were not tried.

## Why `reuse` still breaks

A pinned job may want 1% more, or 40%. Its first raise lands after 13 s, and the promise allows 22, so there is time for one guess. Too low a guess leaves that job owed.
Too high a one leaves the others owed until their watts return, which takes 16 s (`redfish-breaks-reuse`). Much longer steps mended 5 files and broke 2, and lost 0.4 to 0.8 more.

This is no proof that it cannot be done. Not tried: cut the others for a long step, give the job a short one first, and decide 6 s later who gets the rest. Free watts move in 2 s, so both answers could be in time.
It would delay every hungry job, and cost each side another write.

Of 150 seeds with `redfish` under mixed faults, none broke another promise, and 8 failed the checks of `reuse`. In one of those a hall's joining was never enforced beside a disobeying device; that was [a bug about removed machines](bugs/machines/removed-redfish-stays-overdrawn.md).
