# How should one manager use several cores?

It adds a loop for each 2,500 nodes, or [each 5,000](large-days.md#each-cause-by-itself) whose cuts must settle. Each loop is a session of its own, with its own socket and enclaves.

## The problem

A manager was one thread. On average it used 0.7 of a core for 9,600 nodes, so it looked roomy. But a swing of a 4,000-node job filled that thread for about 400 ms, and `lone-manager` then sometimes broke `reuse`.
A trace of such a job's end, on `ideal` devices with an address for each node, gave these milliseconds. They are medians of three runs of 0.5.0, and the floors are computed from the costs of system calls and seals.

| Until half of the watts have | One manager | Its floor | 20 managers | Their floor |
|---|---|---|---|---|
| been cut | 46 | 14 | 20 | 1.3 |
| been acknowledged | 70 | 17 | 48 | 1.6 |
| landed elsewhere | 111 | 37 | 51 | 3 |
| Until nine tenths have landed | 245 | 69 | 73 | 5 |

Sockets took 41% of that manager, the estimator 21% and seals 13%. No one part was large enough to mend.

## Options

| Option | Result |
|---|---|
| Send from other threads, and keep one state machine | Not built. Sockets and seals are 54%, so it could at most halve the swing |
| Split each turn's enclaves among threads | Not built. Enclaves share the backlog, the pace and the outbox, and the lease kernel would need locks |
| Relay grants through one node's agent, several to a datagram | On 9 cores: 0.68 to 0.74 misplaced against 0.88 to 1.25, at 0.53 cores against 0.75. But agents cost a quarter more, it scored worse on `inband` in five pairs of six, and the addresses were not signed. Not taken |
| An estimator that costs nothing | 2.07 cores against 2.44 at 32,000 nodes, and it broke `reuse`. So the estimator is not what to cut |
| Always four loops, each with an id of its own | On 9 cores: 0.53 to 0.59 against 1.03 to 1.48. Operators would see four managers, and 20 small managers would send four times the heartbeats |
| **Loops on demand, under one id** | Chosen |

One socket for all loops would keep the manager to one port. But a node's report does not say which loop it is for, and agents of 0.5.0 cannot be made to.
So each further loop takes a free port. It speaks first to every root and node, so a firewall that lets answers in needs no rule. If the roots' answers cannot reach it, it never counts as up, and gets no enclave.

## What placement had to learn

If the load is evened among sessions, a manager with more loops gets more nodes, and then adds more loops. So it is evened among processes first, and then among each one's loops.
A takeover prefers another process, a manager has one vote for its favourite root, and `status`, the history and the metrics show one manager.

Loops are never taken away. An idle one costs 25 heartbeats a second.

## What it gains and costs

Three runs of each, in turn with the commit before, alone on 32 cores.

| `lone-manager` | One loop | Four loops |
|---|---|---|
| `misplaced_pct` | 0.73, 0.75, 0.77 | 0.38, 0.38, 0.39 |
| `reuse_ms`, median | 161 to 221 | 43 to 48 |
| `start_ms`, p99 | 250 to 360 | 140 to 160 |
| The manager's cores | 0.81 to 0.82 | 1.15 to 1.22 |
| The roots' cores | 1.05 to 1.08 | 1.17 to 1.25 |
| Changes of setting a second | 49,000 | 66,000 |

Much of the added CPU is work that one loop had skipped. One loop kept `reuse` in these three runs, on idle cores.

`campus-peak` has 250,000 nodes, and fills all 32 cores with or without loops. Five of its six runs also waited 80 to 300 core-seconds for the host, so they show little more than that loops do no harm there.

| `campus-peak`, seed 77001 | One loop each | On demand |
|---|---|---|
| `misplaced_pct` | 5.66, 5.99, 7.10 | 4.33, 5.51, 6.08 |
| `floor_drops` | 112, 5,261, 6,948 | 1, 2,408, 2,550 |
| Runs that broke `reuse` | 1 | 0 |
| Seconds until all had joined | 15.8 to 30.6 | 14.9 to 24.5 |

No lease ran out before time zero in any of the six. Nearly all falls came in seconds 16 to 29.

## The largest day, and cold starts

Three runs of `giant-day` on seed 77002, in turn with 0.5.0. They include the trained estimator. All 32 cores are full, and half of them are the agents'.

| | 0.5.0 | 558a9a6d |
|---|---|---|
| `misplaced_pct` | 2.86, 2.02, 2.16 | 2.41, 1.96, 2.10 |
| Runs that broke `reuse` | 1 | 2 |
| `start_ms`, median | 190 to 330 | 310 to 500 |
| Managers' cores | 12.2 to 12.6 | 13.6 to 14.0 |
| Seconds until all had joined | 17.6, 12.1, 11.0 | 17.3, 14.8, 14.8 |

So loops gain nothing where no core is free, and the aim of 0.8 is far off. No lease ran out in any of the six, even during the join. The starts that once lost leases had nine cores, so they may only have been short of CPU.
