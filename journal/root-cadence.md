# How often the root must act

**Problem.** On `huge-peak` the roots took 0.82 of f1db4f7's cores, where 0.6 was the target, and each follower a third of a core. `hard/striped` misplaced 3.2 to 4.4%, where 2.5 was the target.

## Where the time went

Most runs here used a small stand-in for `huge-peak`: 12,800 `inband` nodes in 200 enclaves, under 2,688 racks and rows, on a host with a load of 50 to 130.
Equal runs differ by 10% there. Its roots do the same work as `huge-peak`'s, but get 25 notices a second and not 130.

| Each second | Needed | Before |
|---|---|---|
| Rebalances | 50 | as many as fitted, since each of 4,800 summaries asked for one |
| Commits | about 30 of leases | 150; 175 on `huge-peak`, most of them single notices |
| Offers | 2,000 | 11,800 |
| A follower's context switches | 2 for each of 370 events | 4,400 |

**A follower's cost is wake-ups.** Applying entries is 6% of it, and decoding them 4%. Two syncs for each commit are 20%, Go's scheduler 13%, and Go's monitor thread 20%.
That thread naps for 20 µs at a time throughout every blocking system call, about 16 times for each write. Go's own profiler does not show it, and `perf` does.
Without commits a follower still has 50 ticks, 50 heartbeats, 40 hellos and 140 reads of managers' draws each second.

## Rebalances and commits

A rebalance and an entry now have a price, in watts that are misplaced for a second, and happen once the watts that wait have cost as much. So a large change is as quick as ever.
These are 12 s in the simulator, one run each. The stand-in's score moves by 0.04 by chance.

| Price of an entry; of a rebalance, in µs of the whole machine | 9,600 `ideal` nodes: misplaced; entries; offers | The stand-in |
|---|---|---|
| 2.6; none, as before | 0.28; 122; 3,750 | 1.38; 119; 10,800 |
| 2.6; 10 | 0.29; 110; 2,950 | 1.45; 112; 9,050 |
| 15; 15 | 0.29; 57; 2,300 | 1.40; 63; 8,250 |
| 15; 60 | 0.31; 56; 2,000 | 1.44; 62; 7,400 |
| 50; 150 | 0.32; 36; 1,630 | 1.42; 42; 6,870 |
| 8 for both, and 33 more on `inband` | 0.30; 74; 2,770 | 1.46; 45; 7,250 |
| **2.6 for both, and on slow devices 0.3 more for each enclave, up to 30** | not run | 1.38; 49; 7,500 |

A flat price cost a machine of 4 enclaves 0.04, and saved it nothing that matters. So only large machines of slow devices pay more. 9,600 `inband` nodes went from 1.50% and 106 entries to 1.51% and 51.

| Change, by itself | Effect |
|---|---|
| The price | The stand-in's roots: 2.01 and 2.22 cores before, and 1.34 to 1.60 after |
| Notices and bills wait up to 12 ms to share a commit, on such a machine, and its leader's turns are 2 ms apart | With 130 notices a second, about 85 commits. The stand-in's score: 1.38 to 1.41. Cores were within the noise on the loaded host |
| The runtime is told that a sync blocks, through its `entersyscallblock` | **Lost.** The monitor's naps fell from 7,700 to 5,200 a second, and the followers' CPU by about 3%. That is too little for a private function. It was not committed |
| Timer slack for the whole process, to lengthen those naps | Not tried. The scheduler also naps for 3 µs before it steals work, and would then hold up every hand-over |
| Divisions leave out the racks that lie within one enclave | **Lost,** and reverted as "Take out the divisions' list of parts and their prefetch". Dividing fell from 1.39 to 0.97 s of the leader's 14.6, for 30 lines |
| Pages are measured in a reused buffer | Paging offers fell from 3.6 to 2.0% of the leader |
| A detailed capture is forgotten after 5 s without a caller | The leader's peak on `giant-day`: 0.86 GB before, and 0.74 after, on two seeds |

**Wrong guess.** I expected the price alone to meet the target, as it did on the stand-in. On `huge-peak` itself the roots then took 2.68 cores beside f1db4f7's 3.35, in one run, since notices made most of the commits.
The leader's profile is flat: offers 11%, reading 11%, Raft 12%, rebalances 8%, the API 11%, garbage 9%, the scheduler 9% and bills 5%.
A patience of 25 ms should save another tenth. It was not taken, because roots mostly have machines of their own, and every notice would wait for it.

**The result.** With notices sharing commits, `huge-peak` was played alternately on three fresh seeds and 32 idle cores. The build also had cheaper managers and agents.

| | Roots' cores | The leader's | Messages between roots a second | Single notices: p50; p99, ms | `misplaced_pct` |
|---|---|---|---|---|---|
| f1db4f7 | 3.53, 3.26, 3.12 | 1.18 to 1.22 | 2,840 to 3,570 | 13 to 32; 231 to 320 | 2.37, 1.91, 2.06 |
| Now | 1.99, 1.97, 2.00 | 1.01 to 1.05 | 2,520 | 15 to 16; 178 to 275 | 1.79, 1.76, 1.88 |

That is 0.56, 0.60 and 0.64 of f1db4f7, whose first run waited 176 s for its host. So the target is reached only on average, and the followers gave most of the gain.

## Stripes

Offers as differences were to be next. The simulator, in which the root's work takes no time, showed first what a quicker root could gain. These are 12 s of `hard/striped`, and each row changes the first.

| | `misplaced_pct` | Pages of offers; of summaries, a second |
|---|---|---|
| As it was | 3.05 | 15,600; 6,300 |
| All of a circuit's spare room is offered | 2.93 | 14,600; 6,900 |
| Divisions three times as often | 2.78 | 17,300; 6,500 |
| Offers four times as often | 2.65 | 21,200; 6,200 |
| Both twice as often | 2.58 | 25,900; 6,600 |
| Both as often as they can be | 2.37 | 45,100; 7,200 |
| Managers tell of every part at once | 2.35 | 16,200; 200,000 |
| The last two together | 2.04 | 54,200; 231,000 |
| A part is told of at once if its wants have moved by 2.4%; **8%**; 20% of its range | 2.29; **2.28**; 2.32 | 16,200; 7,300 |

After that, offering more of the spare room gained nothing, and dividing twice as often 0.04.
So it was the summaries that needed to be differences, and only the large ones matter. Offers as differences were not built: writing pages is a seventh of the loop, and the kernel would still visit every line.

| Change | Effect on real processes |
|---|---|
| Lines are made enclave by enclave, and so lie together in memory. While the state is lent, the renewer rests between visits | On a loaded host, `Line.next` fell from 3.7 to 1.1 s of 18, and the score from 4.91 to 3.84. The two were not timed apart |
| Circuits that share nodes are divided one after another | Not timed by itself |
| Those, and large moves told at once | 3.23 before and 2.69 after, on 32 idle cores, one run each |
| The same, with each root held to one core | 3.58 on a loaded host, with no drop or election |
| A division prefetches the next circuit's wants | **Lost,** in the same revert. It took 5.29 s of 18, and 5.36 without |
| The third row, with divisions and offers twice as often | **Lost.** 2.61, for a fifth more of the leader's CPU |

## A first list

Its 500 ms are 75 to parse, 12 parts of 6 to read and 21 to commit and apply, and 80 for the largest job. Applying is about 1 µs a node, nearly all cache misses: its name, the node, its enclave and its bill's index.
Bills now wait between the parts, and a part no longer walks over all jobs. The list then took 432 ms on idle cores, where it had taken 447 to 560 on another day, which is within the noise.
f1db4f7's 180 ms had no parts, and kept no bills in the state.

On `giant-day`, which fills its cores, the median notice took 36 ms in one run. It took 112 once roots slept between turns while managers set a pace, since a commit needs three or four turns. A root no longer sleeps while it is behind a long entry, and the median was then 63 ms, with a p99 of 2,154.

## The auditor

It dealt its deltas into stretches on one core, and now does so on all. `BenchmarkDir` took 7.3 and 4.8 s before, and 5.0 and 4.5 after, alternately on a loaded host, which proves little.
