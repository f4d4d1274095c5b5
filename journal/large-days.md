# What do the largest days still lose, and to what?

Mostly to a lack of CPU. The simulator loses a quarter of what `giant-day` does, and two fifths of what `campus-peak` does.

All real runs here took turns with 0.5.0 on 32 cores of AMD EPYC, three times each, with the same file. The later builds have the trained estimator, [loops](manager-loops.md) and [vectors](vector-networks.md).

## Against the aims

| | 0.5.0 | Now | Aim | |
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

Two changes might help, and were not built. A deposed manager could go on renewing until its successor calls, which would save 0.2 to 0.6 s of a takeover. And a starved cluster could put off evening its load during a lowering; but none of the falls above came then.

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
