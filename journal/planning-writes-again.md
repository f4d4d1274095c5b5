# Why did the planner of writes lose to an equal split?

[Plain rules](plain-rules-for-writes.md) have since replaced this planner.

Not for the reason that we had guessed. A job's parts do drift apart, but moving them together gains nothing. What helped most was to stop cutting low jobs to their floors while jobs come and go.
The gain is 3 to 6% of the loss. We still lose 1.13 to 1.19 times as much as the best rival, against a target of 0.95. **On another author's workloads we still lose more than an equal split,** and `reuse` breaks about as often as before. All figures are simulated, one run a file.

## The result

Nothing was tuned on these. The 225 machines have 32 or 48 nodes in four enclaves, which needed a build with smaller limits. Two thirds come from a new generator with 15 kinds of demand, and the rest from the public ones, shrunk. That generator is not kept.

| `redfish` | Equal split | Best rival | [The rules](budgets-of-writes.md) | [The first planner](planning-writes.md) | Now |
|---|---|---|---|---|---|
| 225 machines, loss | 10.52 | 7.28 | 8.45 | 8.50 | 8.26 |
| The 30 with long jobs | 9.21 | 6.32 | 7.43 | 7.20 | 6.96 |
| The 30 with quick turnover | 13.72 | 11.56 | 13.78 | 14.69 | 14.06 |
| The 15 of the public `turnover` | 14.54 | 13.39 | 14.95 | 16.10 | 15.62 |
| The 30 shapes, misplaced | 7.20 | 4.77 | 5.82 | 5.36 | **5.52** |
| Files that break `reuse` | | | 37 | 12 | 11 |
| Files over a point worse than an equal split | | | 32 | 46 | 38 |
| 15 workloads by another author, work lost | 10.38 | 9.96 | 10.50 | 12.66 | **11.90** |
| Those that break `reuse` | | | 0 | 1 | 0 |
| 100 seeds from 140000005000 that break `reuse` | | | not run | 14 | 14 |

No node wore in the files. The rules ran on their own old commit, and so lack the mends since, of which one stopped the kernel from withdrawing raises. The first planner has that one.
**On the other author's workloads the rules beat both planners,** by 1.4 points, and break nothing. That figure came after we had chosen. We keep the new planner, since the rules break `reuse` in 37 of the 225 files against 11.
Why they win there is unknown, as those files were not read. Under quick turnover it is still worse than an equal split, and than the rules.

**One more of the 100 seeds breaks `cap`, and that is open.** In 140000005006 a circuit of three nodes is 401 W over, 5 s after its lowering. One node hears no cuts, and 30% of messages are lost, so the others' second cut is not in by then.
The seed does not break `cap` with the first planner. The kernel was not changed. From the trace, the others' first write takes 2.1 s, so their second cannot land in time. That is not confirmed by a fix.

Behind a meter the result is mixed. `metered-day` went from 15.06 to 14.84, and from two breaks of `reuse` to none. With earlier weights, three sites of 2,048 nodes went from 21.96 to 20.61. Eight of 128 nodes, without the guard for stragglers, went from 17.95 to 18.54, because their `gpu` halves lost more.

## Wrong guesses

These are 192 other machines in the simulator, on which the first planner loses 7.89 and breaks `reuse` in 19. The standard error of a difference is under 0.1.

| Guess | Loss | Breaks |
|---|---|---|
| The trainer's model is unlike the product. This row is the model, on the same files | 7.96 | 19 |
| An enclave should not keep the watts that have settled in it | 7.96 | 18 |
| Nodes should even out towards the whole job's setting, with no delay | 7.98 | 17 |
| A move should be one decision, by the job's mean gap and all its parts' writes | 7.98 | 18 |
| The last two together | 7.99 | 13 |
| [Forced cuts should stay at the root's level](bugs/sharing/lowering-floors-one-part.md) (kept) | 7.90 | 13 |

The others were trials outside the tree, and are not kept. Since the model matched and is a thousand times as quick, the search went back to it.

## Designs

These are 1,500 machines in the model, which the trainer's own lessons do not include, but by which we chose. A count of breaks varies by about 10.

| Policy | Loss | Breaks |
|---|---|---|
| The first planner | 8.51 | 165 |
| It, told each job's true demand 6 to 26 s ahead | 8.20 | 109 |
| It, told each node's true difference from its job | 8.18 | 158 |
| It, if no node differed | 7.45 | 155 |
| Trained again with more levers. Every node keeps a part of an even share | 8.20 | 86 |
| That, with nothing kept | 8.56 | 104 |
| That, trained with urgent raises, which go first and make cuts cheap: "Try urgent raises and more levers in the trainer for budgets of writes" | 8.20 | 93 |
| **Only low jobs keep a part, and of a normal share** | 8.27 | 109 |

So foresight is worth little: most of the loss is dips that cannot be lent. Levers that favoured steady jobs, bounded a first guess, made a pinned job leap or made cuts partial each gained 0.03 or less, and went.
The remaining breaks are mostly of nodes with no write in hand. In the first minute, once the advance is spent, a write takes 40 s to earn.

The even share was best in the model, and is "Keep a part of an even share on every budgeted node, while jobs come and go". That commit lacks one line in `review`, which must keep the larger of the two minimums.
It lost 1.1 more on 16 metered sites. The kept watts came before every tier, so at a deep lowering they were stale, and `gpu` jobs went to their floors. A part of the normal tier's level falls with the cap by itself, needs no message, and never costs a high job anything.

In those sites, lending unclaimed watts to the `gpu` halls gained 0.26, give or take 0.15, and was not kept. Serving them first lost 1.5.

## Nodes with no announced jobs

The seeds' nodes have no jobs, and their demands jump. Such nodes now have levers of their own. These are the 80 seeds from 140000000000.

| Levers | Seeds that fail | Cost |
|---|---|---|
| The first planner | 12 | |
| Trained again | 15 | |
| Trained on storms alone, for every node with no job | 4 | 0.55 more loss in the model, since idle nodes gave up their watts between jobs |
| Those, but not for a node whose job has just ended | 4 | 0.14. An unannounced job lost its watts in every dip |
| Those, with the old prices of moves | 14 | 0.07 |
| **Trained on storms and on unannounced jobs** | 7 | Not measured |

We chose by those seeds, and the gain did not hold on fresh ones.
The shipped weights come from a chain of courses that began at the first planner's, and whose levers were once averaged. `tools/thrift/train` has like courses, and has not been run from nothing.

## What to try next

1. Mend seed 140000005006, and find what the rules do better on long jobs by another author.
2. Have forced cuts spare a node's last write, since a job that starts on it waits for the next.
3. For `redfish-breaks-reuse`: cut the others for a long step, raise a few nodes first, and hold the rest of the watts until those have been read.
