# A campus that is short of CPU

**Problem.** `campus-peak` has 250,000 nodes in twelve halls: 39 roots, 96 managers and 500 agent processes. On 32 cores it misplaced about 30%, and 850,000 leases ran out.
`giant-peak` has the same nodes and jobs in one cluster, and dropped none.

## What the trace showed

The run was watched from outside: each thread's running and waiting time, the kernel's lost datagrams, and every lease in the record. A trial build logged each takeover with its reason, and each turn of over 300 ms.

- **It had collapsed before time zero.** Nodes took 76 to 100 s to join, not 12.
- **Roots took 9 cores, not 2.5.** Each of the 39 makes about 3,000 context switches a second. The profile is flat: system calls 26%, Go's scheduler 13%, the disk 10%, the collector 4%.
- **A manager's equal share of the rest was 0.08 core,** about what 4,000 idle nodes cost it.
- **Its socket held up to 10 s of reports.** The root's answers waited behind them, and each stale report bought a grant that had already run out.
- **So it was taken for dead, at 80 takeovers a second.** Its enclaves went to managers that were as late. They called thousands of nodes in one turn, fell silent in their turn, and handed all on.
- **Each job's start sent a successor another whole roster,** until it had acknowledged one: a dozen for each takeover.

`giant-day`'s few drops were all under one manager, in one second, and presumably followed a false suspicion. A traced run had one every 15 s, and managers' turns of up to 460 ms.

## Each step

All are single runs of seed 1 on an idle machine of 32 cores. Later rows add to earlier ones unless they say otherwise. The four safety promises held in every run that started, and `reuse` broke in each of this table.

| Whole day | Joined, s | `misplaced_pct` | `floor_drops` | Cores: roots; managers; agents | Idle |
|---|---|---|---|---|---|
| As it was, while profiled | 76 | 31.5 | 852,000 | 8.4; 8.3; 11.3 | 3% |
| A manager acts only on each node's newest report | 101 | 19.8 | 813,000 | 9.1; 8.2; 11.5 | 5% |
| That, a leader's rest of 20 ms between divisions, and two threads a root; neither kept | 36 | 15.2 | 644,000 | 8.6; 8.5; 12.1 | 5% |
| The second row, that rest, and managers at the roots' priority; not kept | 93 | 22.0 | 1,056,000 | 9.4; 8.9; 7.4 | 14% |
| The second row, roots' turns 15 ms apart, and suspicion that doubles up to 4.8 s | 52 | 14.0 | 675,000 | 5.6; 8.5; 14.4 | 8% |
| That, with managers at half the roots' priority | never | | | | |
| And bounded alarms, patience with a slow manager, and one roster for a takeover | 37 | 14.0 | 663,000 | 6.6; 8.0; 11.2 | 16% |

In the fifth and sixth rows the trace itself woke Go's monitor thread, which tripled the agents' context switches.

**The last column was the clue, and I overlooked it for three rounds.** Five cores idled while 330 threads waited, and one agent's turn of 10 ms took 2.3 s.
My reading is that a core with a root on it looks loaded to Linux, at nine times the usual weight, and is never idle for long enough to fetch other work. So the roots' priority, which had saved a single cluster, cost a campus a sixth of its machine.

| The first 20 s, with cheaper managers and agents from other work | Joined, s | `misplaced_pct` | `floor_drops` | `reuse` | Idle |
|---|---|---|---|---|---|
| As above | 17 | 7.6 | 103,000 | broke | 15% |
| No priority for anyone, and time slices of 0.5 ms for roots | 15 | 5.0 | 7,751 | held | 9% |
| Roots kept to six cores, and no priority for managers | 19 | 5.2 | 3,310 | held | 3% |
| **Roots kept to six cores** | 24 | 4.3 | 798 | held | 1% |

Real roots have machines of their own, so this is the lab's to mend. It keeps roots that outnumber the cores to a quarter of them. With six, the site's roots held elections while nodes joined.
The drops that were left all followed the manager that dies with its leader.

### Where it stands

Whole days on fresh seeds, at 9f6459c0, with no trace. Every promise held in the campus, `reuse` too.

| | `misplaced_pct` | `floor_drops` | Single notices: p50; p99, ms | Elections without a fault |
|---|---|---|---|---|
| `campus-peak`, seed 7 | 4.96 | 1,380 | 177; 4,000 | none |
| Seed 8 | 4.22 | 0 | 98; 2,010 | four, all before time zero |
| Seed 7, with roots that ignore the managers' pace | 4.41 | 8,816 | 119; 1,790 | two, before time zero |
| `giant-day`, seed 7, with such roots | 2.60, and `reuse` broke | 0 | 68; 1,150 | none |

- **The aim of no drop and 2.5% is missed on 32 cores.** The 1,380 were nodes of the manager that dies with its leader: that election took a second, and the takeover came too late for a third of them.
- **Spacing the roots' turns is a trade.** Without it the campus shared better and answered notices sooner, but dropped leases with no fault. That is one run against two. Leases come first, so it stays.
- **`giant-day` still breaks `reuse`.** Its managers set a pace, and the shortfall never dips under 0.5% of the cap. I found no cure but more CPU.
  On seed 1 it misplaced 2.78% with 126 drops at first, 2.33% with none when managers had the roots' priority, and 2.77% with none at half of it.

### In small

Two halls of 12,000 and 8,000 nodes on three cores of a busy machine showed the manager's faults, and could not show the scheduler's. Single runs, and noisy.

| | Three cores: `misplaced_pct`; drops | Two cores |
|---|---|---|
| As it was | 15.2; 41,125 | |
| **The newest report only** | 5.9; 2,102 | |
| That, with managers at the roots' priority | 7.1; 4,600 | |
| The newest report, spaced roots, **bounded alarms and patience**, with no priority for managers | | 23.7; 47,276 |
| That, with **half the roots' priority** | 6.0; 20 | 8.9; 2,656, and 12.9; 7,981 |
| And **one roster for a takeover** | | 11.8; 12,426, and 16.7; 51,391 |

Two cores are under the floor: a manager got 0.06 core, and needed 1.5 s to go once through its nodes. Leases then run out, but the last rows had few false takeovers, and recovered.

- **Limits on the wall clock fail when the share is small.** My first backlog emptied the socket "for up to 100 ms", which was 3 ms of work. It now counts batches.
- **A dead manager was found after 1.5 s, not 0.6.** The clock for silence moves only with echoed heartbeats, and slow managers echo seldom. A new leader now goes by its own steps, and counts what it heard as a follower.
- **My first form of that suspected two live managers,** since it took the pace from the few that had echoed. It takes the slowest of all now.

## Questions for separate machines

One machine of 32 cores cannot answer these, since either run fills it.

1. Do 250,000 nodes with their own addresses, at an MTU of 1,500, keep every lease through `giant-peak`?
2. Does `campus-peak` keep every promise with no drop, and misplace at most 2.5%, when it has the cores that 32 lack?

The first sets the size. It needs 1.9 million datagrams a second, and each machine's tunnel carries some tens of thousands. So each of the 64 managers gets a machine of 4 cores, with its share of the agents, and each root another.

**Both answers are yes,** by one run each at d6123d9c, on seed 7, which nothing was tuned on. [Performance](../docs/performance.md#250000-nodes-on-separate-machines) has the figures. The 69 machines were about half busy in the first, and were held for nine minutes.

- **About 3,000 leases ran out while the nodes of the first joined,** which no score counts. The machines had started seconds apart, and some 25 managers had been given all the enclaves. Nothing evened that out before the nodes came, since a survey needs nodes.
  Such enclaves now move with no survey. That was not run on separate machines again.
- The roots' sockets lost about 600,000 datagrams each in that run, presumably the announcements of its start.
- The slowest starts in the campus take 5 to 12 s. They are presumably the jobs of the hall that is cut off, which has only its base.
- Four halls changed their leaders in the first seconds, as their machines came up.
