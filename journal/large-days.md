# What do the largest days still lose, and to what?

Mostly to a lack of CPU. The simulator loses a quarter of what `giant-day` does, and two fifths of what `campus-peak` does.

[The last section](#the-aims-on-fresh-seeds) has the latest figures. All real runs on one machine took turns with 0.5.0 on 32 cores of AMD EPYC, three times each, with the same file. The later builds have the trained estimator, [loops](manager-loops.md) and [vectors](vector-networks.md).

## Against the aims, at first

| | 0.5.0 | Then | Aim | |
|---|---|---|---|---|
| A 4,000-node job's end to nine tenths landed, ms: one manager | 761, 814, 700 | 43, 46, 49 | 80 | met |
| The same with 20 managers | 24, 25, 23 | 26, 25, 27 | 30 | met, as before |
| `circuit import`, 2,500 racks on 100,000 nodes, s | 1.18, 1.08, 1.27 | 1.20, 1.07, 1.02 | 1.5 | met, as before |
| `node list` of 100,000 nodes, s, twelve calls | 1.2 to 1.7 | 0.75 to 1.2, **and 2.0 and 3.3** | 0.5 | **missed** |
| A manager's µs a second for a node with its own address | 89, 85, 88 | **106, 111, 110** | 50 | **missed, and worse** |
| `misplaced_pct` on that day | 1.97, 2.00, 1.97 | 1.68, 1.68, 1.68 | | |
| `giant-day`, `misplaced_pct` | 3.38, 1.92, 1.72 | none, 1.81, 1.80 | 0.8 | **missed** |
| `campus-peak`, `misplaced_pct` | 5.46, 6.15, 7.54 | 3.91, 4.36, 3.91 | 2.5 | **missed** |
| Its `floor_drops` | 607, 2,384, 3,512 | 424, 307, 1,086 | 0 | **missed** |
| Its seconds until all had joined | 28, 20, 21 | 12, 14, 13 | 15 | met |

- The first two rows are the first 12 s of `big-job-ends`, with own addresses, on seed 77021. They count the watts that the other nodes have gained 1.5 s after the end. The audit's `reuse_ms` for one manager was 322 to 468, and is 46 to 56.
- Own addresses were timed on `giant-peak`'s shape with 32,000 nodes and 8 managers.
- `giant-day` had seed 64202. In its first pair the cores waited 590 and 1,103 s for the host. 0.5.0 then broke `reuse`, and the later build did not finish in the 150 s allowed.
  The other four runs kept every promise and lease. Nodes joined in 14.3 and 16.3 s, against 17.7 and 12.6. The leader's peak was 787 to 812 MiB in both builds, over its aim of 750. The slowest starts are worse: a p99 of 2.0 to 2.8 s against 1.2.
- `campus-peak` had seed 77011. 0.5.0 broke `reuse` twice, and the later build never. But 0.5.0 also waited 48 to 178 s for the host, against 2 to 12, so the pairs flatter the change.

## Where the loss goes

The simulator played both shapes with 32,000 nodes, and as many to a manager as the large days have. It had no halls.

| `misplaced_pct` | Simulated | Real, with cores to spare | 250,000 on 32 cores |
|---|---|---|---|
| `giant-day`'s shape | 0.44 | | 1.8 |
| A peak day's | 1.54 | 1.68 | 3.9, in halls |

So at most 0.44 and 1.54 belong to the estimator and the sharing, besides what a hall loses while it is cut off. Both are under the aims.

**The floor for a swing.** `giant-day` makes 590,000 changes of setting a second on 25 cores of managers and agents, which is 43 µs for each, renewals and samples included. A swing must write to nearly every node, and now takes 1.1 to 1.6 writes a node.
If half of that cost comes with the write, a swing needs about 7 core-seconds. That is 0.25 s on all 29 cores, and twice that while the rest goes on; `reuse_ms` is 540.
[An earlier trial](giant-day.md#where-the-loss-goes) gave 0.96 at four times the simulator's costs and 1.98 at six. So 0.8 needs all costs cut by about two fifths, or as many more cores.

Half of those cores are the lab's agents, which really run on the nodes. Their profile is 22% waiting for memory, 14% system calls, and no other function above 2%. A campus also gives 6 cores to its 39 roots, whose profile is as flat.

## Why leases still fall on a full machine

In the three runs of the campus they fell once at the double failure, once 1.5 s after a hall's return, and once under two managers before any fault. Those were not traced at that size.
Three later runs recorded each fallen node's next manager. Of the 2,657 that they listed, 2,136 followed the killed manager, and 471 were of one enclave that changed managers with no fault. Only 50 had no takeover. So it is takeovers that a full machine cannot afford.

A campus of 32,000 nodes on four overloaded cores logged each report whose lease had under 0.8 s left. No lease fell from time zero on, and the least margin was 0.2 s. A second run lost 10, and its logs were not kept.

- A manager's thread, or an agent's, did not run for 0.5 to 1.3 s at a time. A grant counts from its report, so a lease must outlast two such waits.
- The manager could nearly always have granted. It was not waiting for the root, or for a cut.
- The other close calls were takeovers: false suspicions, and moves that even the load after a restart. Those come 1.5 s apart, also during a lowering.

Two changes might help, and were not built. A deposed manager could go on renewing until its successor calls, which would save 0.2 to 0.6 s of a takeover. And a starved cluster could put off evening its load during a lowering; but none of the falls above came then. Both were [tried later](quick-takeovers.md).

## Own addresses

Sending is 30% of such a manager and receiving 5%. Nearly half of the sending is the receiver's side, which on loopback runs in the sender's time. The floor for 9.3 datagrams a second is 20 µs with a few peers, and about 35 with 4,000.

### Each cause by itself

Five variants of one trial build played the same peak day at once, each on six cores: 12,000 `inband` nodes with own addresses, and three managers. 0.5.0 played five copies in turn with them.

| Three runs | A manager's µs a second for each node | Datagrams a second | `misplaced_pct` |
|---|---|---|---|
| 0.5.0, the median of its five | 104, 100, 91 | 8.3 to 8.5 | 2.47, 2.43, 2.30 |
| Two loops in each manager | 125, 118, 116 | 10.1 to 10.3 | 2.32, 2.17, 2.13 |
| That, with the networks in plain Go | 132, 123, 122 | 10.0 to 10.4 | 2.41, 2.24, 2.17 |
| That with vectors again, and steps sized by the process's nodes, not the loop's | 121, 114, 111 | 9.5 to 9.7 | 2.29, 2.15, 2.15 |
| Two loops, with turns 4 ms apart and not 2 | 123, 113, 115 | 10.3 to 10.6 | 2.29, 2.14, 2.14 |
| **One loop** | 108, 103, 101 | 9.2 to 9.4 | 2.20, 2.08, 2.07 |

I had expected the second loop to buy score with its CPU. Here it bought none: these cuts take 120 ms to settle, whatever the manager does. So **a node that must settle now counts as half** when loops are added.
A manager still costs 3 to 11% more than in 0.5.0, and makes 28% more changes of setting. The table at the top is from before this change.

`campus-peak` then misplaced 4.44, 3.81 and 4.02, against 7.01, 5.16 and 5.27 for 0.5.0. It dropped 2,170, 473 and 8 leases, against 2,989, 63 and 0. So the change shows nothing there, either way, and **falls are no rarer than in 0.5.0.**

### The relay

**The relay is not taken,** and was not built again with signed addresses. [Its trial](manager-loops.md#options) saved a quarter of a manager, which would not reach 50 µs, and it scored worse on `inband`.
It also makes failures worse by design. A dead, paused or hostile agent would lose its neighbours' grants, and a small raise is not sent again before the next renewal.

## Listing nodes

`node list` now fetches [columns](../docs/reference/api.md), with one row for each run of neighbours that are otherwise alike. On the Xeon that cut the client's decoding from 340 ms of CPU to 85, and the root's work from 330 to 190.
What is left is a fresh capture of the state, with its wait for readings, and 160 ms of printing. The two slow calls were not traced. A list waits for a settled capture, and loops may still have been taking over enclaves.

## A question for separate machines

Do 250,000 nodes with their own addresses start with no lease lost, keep every lease when the leader and a manager die at the peak, and misplace under 1.1%?

32 cores cannot answer it. They are full without own addresses, and the close calls that were traced came from that. [The last such run](campus-overload.md#questions-for-separate-machines) lost 3,000 leases in its start and misplaced 1.36%,
before managers had loops, and before unheard enclaves could move. The same 69 machines would show whether those were cures. The score will probably miss, since the simulator loses 1.54% on a smaller day of that shape.

### The answer

**At the peak every lease is kept. One start of two lost 948 leases, and the score misses: 1.92 and 1.85 against 1.1.**

f7e26792 played `giant-peak` on seed 90417, with `own_addresses`, on 69 virtual machines of 4 cores (AMD EPYC) at an MTU of 1,500. Five ran a root, and each of the others a manager and about 3,900 nodes.
Traffic went through tunnels that use the machines' own cores, and processors may differ twofold. The median machine was 37% busy in the second run. The machines were held for twelve minutes, and 64 of them for seven.

The day was played twice, since its own events kill only processes. In the second run the leader's machine and one manager's were cut off without a sound at 15.1 to 16.2 s, and then lost power. Their processes were back at 27 and 31 s.

| One run each | The processes die | Their machines are lost | d6123d9c, on seed 7: the processes die |
|---|---|---|---|
| Promises | held | held | held |
| Leases lost before time zero | **948** | 0 | about 3,000 |
| `floor_drops` | 0 | 3,682, all of nodes on the lost machine | 0 |
| `misplaced_pct`; `stranded_pct` | **1.92**; 1.30 | **1.85**; 1.42 | 1.36 |
| `start_ms`: p50; p99 | 370; 2,470 | 400; 6,830 | 270; 1,940 |
| `lower_ms`; until it was reported as enforced | 183; 2,872 | 145; 2,382 | 270 |
| Single notices: p50; p99, ms | 80; 2,195 | 93; 1,947 | 47; 590 |
| Cores of managers; agents; roots | 22.9; 28.8; 2.8 | 23.1; 29.3; 2.7 | 18; 28; 2.5 |
| Datagrams to and from a node each second, on one machine | 8.7 | 8.5 | 8.9 |
| Seconds from the last machine's start until all had joined | 28 | 32 | |
| A root's peak, MiB | 949 | 817 | |

Each machine's own rows were searched for leases that ran out, so these counts include the start, which the audit leaves out. After time zero, the least time left on any surviving node's lease was 0.7 s in the first run, and over 0.8 s in the second.

**The score is worse than last time,** on another seed, so the two cannot be told apart from their days. The simulator's 1.54 on a smaller day had foretold the miss. The double failure costs little: seconds 15 and 16 lose 0.13 points.
Seconds 30 to 33, in which `training` starts and swings under the lowered cap, lose 0.65 and 0.46. The first second loses 0.12. That leaves 1.0 to 1.15 in the other 38 s, so 1.1 would need both the start of a large job and the steady loss to shrink.

### The 948 leases

I had expected a pile of enclaves on a few managers, as last time. That is cured: all 948 were on one machine of the 64, and fell five seconds after its last node had its first lease.

- For about 5 s, that machine's traffic was slow. Its clock probes took up to 270 ms and some were lost, where 7 ms was usual. Its lab kept its beat of 100 ms, so the machine was not paused, and its sockets overflowed only 14 times.
- Its nodes were idle, and no setting had changed for three seconds. Their renewals fell from 7,600 a second to 1,750, and those that came were 0.75 s old. The next machine's stayed at 7,000. So the product's own traffic did not begin it. Why the link slowed is not known.
- The root took the silence for a fault of the managers, and moved six of the machine's eight enclaves, four of them twice. 800 of the leases ran out across such a move, and 148 under one manager.
  Two of the six lost none, and neither did the two that were left alone, which may simply have suffered less. The worst lease was renewed 0.98 s late.

So **a takeover may make a slow link worse:** the new manager must first reach the nodes over that link. The root cannot yet tell a deaf manager from an enclave that nobody hears well. It could look at whether the same manager hears its other enclaves. That was not tried.

Two other things showed. While nodes announced themselves, a root's socket lost 437,000 datagrams and the roots' probes took up to 4.3 s. That is probably why joining took twice as long as on one machine, and the second start changed its leader once in that time.
And the lab's own `status` once got no answer in time, at 31.5 s of the first run, when no election took place.

## The aims on fresh seeds

Each figure has three runs in turn with 0.5.0, on 32 cores of AMD EPYC, and each pair has a seed of its own. The two largest days are of 175f8499, on seeds 90431 to 90433, and had the machine to themselves. The rest are of 0c4f84d2, on 90441 to 90443.

| | 0.5.0 | Now | Aim | |
|---|---|---|---|---|
| `lone-manager`, `misplaced_pct` | 0.70, 0.68, 0.69 | 0.46, 0.44, 0.42 | 0.55 | met |
| Its manager's cores | 0.82, 0.78, 0.80 | **1.41, 1.26, 1.21** | | |
| A 4,000-node job's end to nine tenths landed, ms: one manager | 989, 316, 751 | 56, 52, 56 | 80 | met |
| The same with 20 managers | 69, 61, 54 | 55, 51, 63 | 30 | **missed** |
| The worst lowering in a flood, ms: small notices | 523, 551, 526 | 219, 239, 216 | 300 | met |
| Large notices | 746, 1,040, 608 | 188, 244, 198 | 300 | met |
| Lists | 288, 180, 136 | 171, 154, 162 | 300 | met |
| No flood | 175, 157, 143 | 159, 157, 152 | | |
| A first list of 8,200 jobs, ms | 516, 689, 549 | 326, 398, 412 | 80 | **missed** |
| 1,100 of them end at once, ms | 144, 135, 144 | **175, 153, 148** | | |
| A manager's µs a second for a node with its own address | 91, 86, 88 | **111, 100, 97** | 50 | **missed, and worse** |
| An agent's, with the simulated device | 108, 103, 106 | **128, 117, 113** | | |
| `misplaced_pct` on that day | 2.07, 1.90, 1.93 | 1.91, 1.80, 1.74 | | |
| `node list` of 100,000 nodes, s, twelve calls | 1.23 to 1.58 | 0.80 to 1.14, **and 3.01** | 0.5 | **missed** |
| `circuit import` of 2,500 racks, s | 1.23, 1.72, 1.27 | **1.64**, 1.16, 1.28 | 1.5 | met in two runs of three, as before |
| Leases lost in six cold starts of 250,000 nodes | 0 | 0 | 0 | met |
| Seconds until all had joined: `giant-day` | 22.2, 15.1, 12.2 | 14.1, 13.8, **15.8** | 15 | met in two runs of three |
| `campus-peak` | 15.5, 16.8, 18.0 | 12.5, 12.1, 11.9 | 15 | met |
| `giant-day`, `misplaced_pct` | 2.44, 2.30 (`reuse` broke), 1.76 | 1.68, 1.70, 1.63 | 0.8 | **missed** |
| Its `start_ms` p99 | 2,140, 1,460, 1,260 | **2,370, 2,110, 2,030** | | |
| Its managers' cores | 11.3, 12.0, 12.3 | **13.1, 13.2, 13.2** | | |
| Its roots' peak, MiB | 759, 743, 784 | **828, 826, 867** | 750 | **missed, and worse** |
| `campus-peak`, `misplaced_pct` | 4.20, 4.49, 5.72 | 3.62, 3.37, 4.17 | 2.5 | **missed** |
| Its `floor_drops` | 2,053, 0, 368 | 782, 3, 0 | 0 | **missed** |

- **The host flatters the two largest days.** In 0.5.0's turns the cores waited 202, 153 and 91 s for it, and in the others 16, 2 and 4. For the other rows it was 98, 99 and 7 s, against 415, 4 and 12.
- The job's end, `lone-manager` and the day of 32,000 nodes with own addresses each had 16 cores, beside another run. On all 32, twenty managers had taken 23 to 27 ms in either build. So that aim needs the cores: 9,600 simulated nodes share them with the managers.
- 0.5.0 did not break `reuse` on these three seeds of `lone-manager`, as it had on others.
- Playing and auditing `campus-peak` takes 146 to 149 s, against 109 to 117 for 0.5.0. That was not traced.
- No cheap gain was tried for the missed aims. The sections above have their floors.
