# Can the plain rules for BMCs be made no worse than 0.6.0's planner?

Overall, yes. The [first rules](plain-rules-for-writes.md) mended four scripts, but lost to the planner on large jobs and on the public shapes. They now lose less work, misplace about as much energy and break `reuse` less often. Some kinds of workload are still worse.
All figures are simulated on `redfish`, one run a file. Cells give the mean `misplaced_pct`, the mean `work_lost_pct`, and the files that broke `reuse`.

## On fresh seeds

These files were drawn after the last tuning, from the generators that the tuning used. Three small rules came later.

| | Files | 0.6.0 | The rules |
|---|---|---|---|
| The public shapes | 55 | 5.21; none; 12 | 5.16; none; 7 |
| The public mixes | 30 | 4.65; 10.20; 1 | 4.45; 9.41; 1 |
| One large job beside another | 40 | 5.96; 10.72; 9 | 5.38; 9.41; 6 |
| Steps of the cap | 15 | 3.92; 6.52; 1 | 4.00; 6.00; 1 |
| Queues of short jobs | 15 | 9.15; 16.14; 0 | **9.49**; 15.51; **1** |
| Pools under a scheduler | 15 | 7.36; 14.37; 2 | **7.69**; 14.42; 2 |
| Jobs of minutes | 10 | 4.62; 9.02; 0 | 4.51; 9.07; 0 |
| Two halls of mixed devices | 10 | 6.38; 15.95; 1 | **6.97; 16.37**; 1 |
| Days of 448 nodes | 6 | 8.33; 16.77; 0 | 8.20; 15.95; **1** |
| Metered campuses of 512 nodes | 2 | 8.71; 18.06; 0 | 8.69; **18.44**; 0 |
| All | 198 | 5.80; 8.47; 26 | 5.72; 8.00; 20 |

A second fresh set of 190 gave 5.50, 7.17 and 13, against 5.51, 7.22 and 21 for 0.6.0. Its halls were **worse** again, with 6.85 and 16.27 against 6.52 and 14.72. So were its steps of the cap, with 4.49 and 6.48 against 4.15 and 6.21, and its mixes misplaced 4.71 against 4.54.
The last two rules came after that: an idle node keeps its last write, and [a new job's waits show no need](bugs/sharing/redfish-early-waits-pass-for-a-need.md). With them that set gives 5.49, 7.11 and 13, and the first set's halls 6.49 and 15.12.

One file's score moves by a point with any change of timing, so a row of 15 says little. On the second set that we tuned on, the shapes were **worse** just before the last changes: 5.54 to 5.66, against 5.25.
A large job that wanders was worse in every set, by 0.1 to 1.3. So was a crowd of one-node jobs that change by themselves, by about 0.3.
A large parallel job whose nodes are all alike, and which starts on an even split, loses 13% of its work in 80 s. It lost 7% under the planner, and 21% under the first rules. Its two steps are the price of `reuse` for a job that reads the same and does not wait.

A new tester then found [four more cases](bugs/sharing/redfish-step-met-late.md) that broke `reuse`, of which two are mended. The figures here are from before that.

## What each rule gains

Each was measured when it was added, on the tuning files. Where several came together, the row says so.

| Rule | Gain |
|---|---|
| A step for partly pinned jobs too, cuts for the whole guess 6 s later, a second step that unmasks a parallel job's scouts, and no steps from a low bound | Together, on large jobs: 4.96 and 11.17 became 4.73 and 10.38. Noisy shapes 4.43 to 3.19 |
| Cuts before the first reading for a job on bare nodes, one cut after an overshoot, and a lower guess for small jobs | Together, on 190 files: work 7.51 to 7.20 |
| Steps only while a lower priority pays | Half-empty machines: 5.04 and 13.06 became 3.88 and 10.89 |
| A new job that reads like its forerunners is like them | Arrays 5.52 to 4.72, with other changes that did not touch those |
| A job whose need varies gets 15% of its range less than a rise calls for | One-node jobs 8.53 to 8.20 |
| Room is saved up for urgent raises that are late or high | No score. It is meant for a node whose last write cannot take a piece |
| A job whose draw follows its bound is hungry | Fast swings 11.68 to 10.60 |
| A crowd of tiny jobs rises by a step | One-node jobs 7.82 to 7.32, arrays 4.98 to 4.77 |
| A margin for a steady climb | Drifts 4.72 to 4.25 |
| Steps are judged by the whole job, and a large job's lasting gap is worth its last write | Together: noisy shapes 4.25 to 2.59, arrays 5.53 to 4.98 |
| No spare watts before a node's first reading | With it, 7 or 8 of 200 seeds from 140000000000 broke `reuse`. 0.6.0 broke 17, and the first rules 9 |

## What failed

| Idea | What happened |
|---|---|
| A short guess after hunger that came slowly | Drifts 4.72 to 4.58, but it took a skewed step for a creep |
| A varying job keeps a margin after a fall | Wandering jobs 8.48 to 8.86 |
| No second step, or less kept ready | Wandering jobs gain 0.1 to 0.2 from each. But a parallel job, or one that needs much more, then waits for another round of cuts |
| Larger pieces of a raise, or dearer raises | 0.2 worse |
| Any large gap is worth a last write at once | The shapes gain 0.1. Under a takeover every 8 s, 10 of 16 runs then broke `reuse`, against 2 or 3. So only a low job has that |
| Keep two writes in hand for urgent moves | No fewer breaks in those runs |
| Ignore a busy node's readings at its floor | No fewer seeds broke |
| Going back to the planner | It would lose more work on most rows above, and break four scripts again |

A second attempt put 38 constants and several more rules behind switches, in commit 5b80d592. Two groups of rules stayed: those for [loose jobs](bugs/sharing/redfish-uneven-job.md) and for [cuts and dips](bugs/sharing/redfish-cut-passes-for-a-need.md).
The others gained nothing. Their figures were lost in a restart of the machine.

## What stands in the way

The breaks that we traced late in a run were of nodes, or their donors, that had spent the six writes of their first minute. A step costs the job one of those and its donors another.
The planner guesses a large job only 10 to 15% of its range higher, and then stays. That suits a job that wanders, and breaks `reuse` for a steady one.
