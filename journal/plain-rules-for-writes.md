# Why did a BMC lose to an equal split, and can plain rules do better?

The work was lost where a parallel job started on nodes with unequal settings. It ran at the pace of the lowest for 10 to 20 s, and the [trained planner](planning-writes-again.md) took the others' waits for a low demand.
Plain rules have replaced both networks and their trainer. They lose less on machines with a scheduler and on workloads that neither was made for, and **more on the public shapes.** All figures are simulated, one run a file, and are of the first rules. [Later ones](steps-for-writes.md) mend what the tester found.

## The result

Nothing was tuned on these seeds. Cells give the mean loss, and in brackets the files that broke `reuse`. No node wore, and no other promise broke.

| `redfish` | Equal split | The planner | The rules |
|---|---|---|---|
| 90 held-out machines, work lost | 10.66 | 11.13 (14) | 10.70 (16) |
| 6 days of 640 nodes | 13.07 | 16.73 (1) | 15.40 (3) |
| 20 pools | 13.91 | 14.99 (2) | 14.49 (5) |
| 12 days of 192 nodes, some slowed and some with no parallel job | 11.42 | 11.79 (1) | 11.69 (1) |
| 30 queues | 12.55 | 11.01 (1) | 11.15 (0) |
| 18 public mixes | 13.67 | 8.83 (0) | 8.58 (0) |
| 33 public shapes, misplaced | 6.29 | 5.73 (8) | **6.45** (8) |
| 32 variants of the scripts | 14.87 | 17.84 (22) | 13.01 (3) |
| 5 metered campuses of 1,024 nodes | not run | 21.34 (2) | 21.36 (2) |

**The target of 0.95 of an equal split's loss is missed:** the held-out machines give 1.00, where the planner gave 1.04. The first 30 of them gave 1.04 and 1.07, and we then added 60. Over a point worse than an equal split are 23, against 35. The earlier 15 unseen machines are lost, so these come from a generator of applications under a scheduler, by the rules' own author.
It was written before any tuning. Other seeds of it were scored twice, which led to the pools and chose between two designs. The changes that `reuse` and the scripts needed after that choice gave back 0.3 on those machines, in the model.

`reuse` breaks no less often on generated workloads: 35 of these 214 files, against 29. Of 60 seeds from 140000007000 it breaks in 7, against 8.
Behind a meter nothing was gained. Two of the campuses lose 23.8 and 18.2, where an equal split loses 27.0 and 19.1, and the 1 s poller with priorities 22.7 and 16.3.

## Where the work went

These are 8 days of 640 nodes, under the planner.

| Work lost, points | Equal split | The planner |
|---|---|---|
| The large job that starts on other jobs' nodes | 2.65 | 6.81 |
| The large job that is there from the start | 2.25 | 2.23 |
| All the others | 8.86 | 9.03 |

In one trace that job's settings were 26 to 95% of the range. Its mean draw was low, so it was cut from 70% to 49%, and never came back.
The score does not weigh priorities, and one job's gain offsets no other's loss. So serving a `high` job from `normal` ones costs about twice what it gains, and only a `low` job's watts come free.

A model of the devices and the tree ran the product's own package at 300 files a second on six cores. It also said where the watts were, on 60 days, as percentages of the headroom:

| | Unused | In transit | On idle nodes | Unused in a dip | Above a job's slowest node |
|---|---|---|---|---|---|
| Equal split | 0 | 0 | 4.2 | 6.2 | 3.1 |
| The first rules | 0.3 | 0.6 | 4.2 | 6.1 | 6.3 |

So transit costs little: a node may draw its old setting until its cut has settled, and only the raise's 2 s are lost. What costs is that the watts come 10 s late, to a job that needs them on every node.

## What each rule gains

These are changes of the mean work lost in the model, each by itself, at the time that it was tried. A difference under 0.05 is noise. *Pools* are 300 machines with a scheduler and jobs of 8 s to minutes, and *queues* are 400 to 600 whose jobs keep their sets of nodes.

| Rule | Gain |
|---|---|
| A low job keeps a part of a normal share under turnover | Days 3.7 |
| An idle node keeps a stock, of 2.5% of its enclave's ranges in all | Pools 0.57, days 0.3 |
| A want stays as near to an equal share as the job's usual needs allow | Queues 0.4, with a smaller first guess |
| Large raises, and those of stragglers, get settled watts first | Days 0.4 |
| A young low job keeps 3.5% of the machine's ranges | Days 0.4, mixes 0.2 |
| Nodes that wait least get more | Mixes 0.4, queues 0.3 |
| A new job wants what its nodes' last jobs needed | Days 0.16 |
| Raising in stages | 5 of 15 pinned jobs broke `reuse`, and then none. It costs 0.1 to 0.3 |

Stages first cost 0.36 on pools, since a scout in a parallel job only waits longer. So they are now for a large job whose nodes are all pinned at every reading. Nor is there time for them unless they begin with its first readings.

## What failed

| Idea | What happened |
|---|---|
| Every young low job keeps 60% of a share | The search loved it: shapes 0.9. It overrides priorities for a minute, and so breaks `reuse` by construction |
| Wait 13 s for a fall, and hold idle watts for 30 s | Pools 0.2 to 0.4. No workload had a large job that falls or ends for good beside a hungry one, and both break `reuse` there. Such files were added |
| A floor under every node's want, by the turnover | Nothing, once low jobs kept their part |
| Margins for trends, memory of bursts, a guess from like jobs, and a test of waits by their scatter | 0.05 or less each |
| Wait longer for a raise's room, so that it takes one write | 0.2 worse on pools for 1.25 s. Keeping a write in hand after a raise changed nothing |
| The planner with the stock, the keeping, the urgent raises and bold guesses for small jobs | The best on the files that we tuned on: a cost of 12.9 against the rules' 13.4. On 200 of the held-out kind it lost 10.74, the plain planner 10.66, the rules 10.13 and an equal split 11.2. That chose the rules. It was a trial outside the tree |

About 60 constants were searched by paired random steps, on 1,500 files with a price on breaks. The optimum is flat, and the last ones were set by hand, for the scripts. The model, the search and the generators are not kept.
The model loses 0.3 to 1.0 less than the simulator, and knows no takeover, circuit or meter.

## What stands in the way

| The rules are told, in the model | Days | Queues | Mixes |
|---|---|---|---|
| Nothing | 14.6 | 10.4 | 9.3 |
| Each pinned job's true demand | 14.7 | 10.2 | 9.1 |
| Each node's true difference from its job | 14.3 | 10.2 | 8.0 |
| Nothing, but have 30 writes a minute | 14.2 | 9.9 | 8.9 |
| All three | 13.8 | 9.1 | 7.4 |
| An equal split | 13.4 | 13.8 | 14.2 |

Under the days' turnover even all three lose to an equal split, which breaks `reuse` in 57 of those 60. Only notice of a job's start, 10 s ahead, would change that.
In the first minute a node has six writes, and most of the remaining breaks for small jobs are of nodes, or donors, that have spent them.
The shapes lose where a large job is pinned on only some of its nodes, or many small ones at once. Those get one bold guess and no scouts, and the planner guessed them better.

## What a new tester found

A model that had not seen the rules played 57 files of its own. Energy misplaced went from 5.15 to 5.19, and work lost from 11.5 to **12.0**. These are worse than under the planner, and open:

| Case | Cause |
|---|---|
| A large, steady parallel job under a tight cap loses 45% of its work, and not 20% | Its nodes are alike, so all are pinned and it gets scouts. Those wait for the others, and their draw passes for its need. The rest of its share comes 24 s later |
| A small high job in a full hall gets no raise for 30 s, which breaks `reuse` | It has one write in hand. From one trace, most likely: that must bring half of its raise, and other nodes take each smaller piece of room first. What low jobs keep is part of it: without that, 1 of 4 seeds breaks and not 3 |
| Steps of the cap misplace 6.0% and not 3.5%, and some break `reuse` | Not traced |

On five variants of the first case the planner lost 18 to 22%, and the rules 35 to 53%. Without stages the worst loses 22%. Ending a stage when the scouts draw no more than the others changed nothing:
in one trace the scouts were raised only by a piece, and were still pinned. So their waits are not the whole cause.

## Why the rules stay

It is a close call. On workloads that they were not made for, they lose 0.4 less by their author's files, and 0.5 more by the tester's 114. They break `reuse` in 42 of all 360 files, against 56, but that gain is all on variants of the known scripts.
They mend four of those, lose less on the days, and need no trainer. Stages stay because they keep a promise, at the cost of a score.
The planner is in the parent of "Plan budgeted writes by plain rules in place of two networks, and raise a pinned job in stages".
