# The root at 250,000 nodes

**Problem.** On 37 machines `giant-day` misplaced 0.93%, dropped nodes and held elections with no fault. The root has one loop, and
its followers campaign after 160 ms without a heartbeat. A build that logged every turn over 20 ms, and every slow entry, showed what held the loop.

## What held it

Times are from the leader's machine of 4 cores at 250,000 nodes, or from `go test ./internal/root/state -bench Largest` where marked *.

| Cause | Cost | Change | Afterwards |
|---|---|---|---|
| Each job's start or end sent whole rosters | a quarter of the loop at 100,000 nodes | only runs of jobs are sent (aec9bcc) | one datagram for an enclave, not 23 |
| A new leader sent all rosters unasked | 11,000 datagrams in its first step | it waits for a summary; whole rosters take turns (aec9bcc) | none |
| A snapshot copied every node | 55 ms* | made from the last snapshot and the log, off the loop (1196bd5) | nothing |
| The scheduler's first list | 100 ms* | names are found by the order of nodes, not by hashing (2b900a2) | 36 ms* |
| The cluster's first entry | 0.8 to 1.3 s, and four elections | heartbeats go on while one entry is applied (e379600) | as long, and no election |
| All agents announcing at once | 100 ms of reading a turn; heartbeats of managers lost in the socket | announcements wait in a backlog (23e0175), and a turn reads for 30 ms (513522d) | |
| An operator's list of enclaves or jobs | 180 ms, and an election each time | nodes are copied 8,192 to a visit (26ab374) | no visit reached 35 ms |
| 1,100 jobs ending in one instant | ten commits in a row, 290 ms | 400 notices share a commit (2fd2658) | 170 ms |
| A new floor for every node | managers repeated every step each 5 ms: 5.5 s, an election and 4,634 drops | many steps are repeated seldom (365ac26) | 1.9 s, no drop |

[Shared datagrams](shared-datagrams.md) (51b22f6) landed in the same hour, and gave most of the gain in `misplaced_pct`. With them and the first four rows,
`huge-day` on one machine went from 1.30% and two elections to 0.64% and none.

## Options

**Rosters.** Sending the members that changed since a version would cover floors too. But the big job changes 104,000 members, which would
still be 4,000 datagrams. Runs of jobs are whole state, like every other message, and fit one.

**Snapshots.** Copy-on-write needs a hook before every change of a node, and one that is forgotten stores a wrong state without a sign. A second
state on its own goroutine doubles the memory for good. Neither was built. Replay is 45 lines, and costs each root about 2 s of another core for
each snapshot. A backup takes that long too. The simulator compares each replica's replay with its live state at the end of every seed.

**Long entries.** Building the first state beforehand would have cured one entry, and left restores, long lists and floors for all nodes.
A longer election timeout would slow every failover. A successor must apply the same entry, so an election never helps, and the root
now says that it is alive from another goroutine, for at most 1.6 s.

**Announcements.** Dropping those that a turn has no time for is simpler than keeping them. But agents that start together repeat
together, so most of each burst would be lost. It was not built.

## Wrong guesses

- The snapshot was blamed for the elections at 100,000 nodes. With it off the loop there were still six at 250,000: four from the first
  entry, and two from the lab's own look at the enclaves.
- Allocating an operator's copy off the loop was thought to be most of its cost. Fresh pages are mapped only when they are first
  written, which was still on the loop.
- The first backlog took 256 announcements a turn and read the clock for each. One of two starts then took 16 s, against 7 s with no backlog. It now takes 1,024.

## The first list still misses

The lab counts the scheduler's first list once for each of its 8,200 jobs, so that one call sets the p99 of notices. It names 240,000 nodes in about 650 KB.

| Stage | ms, four runs |
|---|---|
| Encoded, sent, parsed twice and checked against the schema | 95 to 111 |
| Replicated | 14 to 26 |
| Applied, which is mostly cache misses | 61 to 95 |

Names in an array of their own, lines resolved on several cores, and a parser written by hand might each save 15 to 40 ms. The sum would still
be near 100 ms, so none was built. In a burst of single notices the limit is now the goroutine that serves the one HTTP/2 connection, at about 0.1 ms for each.

The first of those was built later (d4111b5), with a guess at each range's place from its number. On a busy host it took the first list from 108 to 83 ms, and one that
changes nothing from 78 to 57, before a last step that lets such a list visit no node. What is left is one cache miss for each node that gets a job. Traced on
that host, the whole call took about 50 ms to parse, 20 to hash, count and encode, 15 to replicate, and 55 to 100 to decode and apply. No one stage is the bottleneck.

Two designs would remove stages, and neither was built, since each needs the other to move the p99: jobs kept in an array by place and not in the nodes, with one pass of
parsing; and a call that carries many notices in one log entry. Slurm's hooks send one notice each, so they would gain nothing from the second.

## What the records of jobs cost at this size

At 100,000 nodes, a fifth of a follower's time went to the book, and the leader's loop spent a twelfth of its own on jobs' keys, which are now kept. Three more costs follow
from the code. A large job's end sent each root about 4,000 datagrams of tallies within 200 ms, just as its watts were handed on. The book was saved as one value of some 20 MB,
whose copying the collector must wait for. And all five roots saved it in the same instant, on their logs' disks. All three are [gone](job-records.md#under-a-flood-of-notices),
but **`giant-day` has not been run since**, so it is not known whether they caused the late starts and the election.

## Every run

`giant-day` on the 37 machines, other than the final runs at 81d6946, which are [below](#the-final-runs). Each row had new machines.

| Commit | Seed | `misplaced_pct` | Elections | `start_ms` p99 | Notices' p99: all, single | All roots' cores | A root's MiB |
|---|---|---|---|---|---|---|---|
| 901a5f4 | 11 | 0.26 | 6 | 120 | 245 | 1.6 | 1,338 |
| 70b13d7 | 12 | 0.30 | 0 | 130 | 237 | 1.7 | 958 |
| ea8023c | 13 | 0.27 | 0 | 120 | 226, 147 | 1.7 | 1,033 |
| d1c9125, with the kills | 13 | 0.34 | 0 | 150 | 295, 298 | 2.4 | 1,045 |
| 81d6946 | 201 to 203 | 0.31 to 0.34 | 0, 0, 1 | 160 to 630 | 266 to 339, 189 to 347 | 3.4 to 3.6 | 1,668 to 1,808 |

The roots' cost doubled in the last two rows. Slower machines may explain the first step, as agents cost more there too. The second brought the records of
what each job got (d2a1c49), which every root keeps. In a follower's profile at a million nodes, that took about as long as applying the log. It is the likeliest
cause of the larger heap, of the collector's pause that cost an election, and of the later notices, but no run was made without it.

A million nodes did not come up at 901a5f4 or 70b13d7: in 45 and 60 s, 561,000 and 815,000 had joined, through 10 and 11 elections.

## The final runs

`giant-day` [across](../docs/dev/lab.md#across-machines) 37 virtual machines at an MTU of 1,500: five of 4 cores with a root each, and 32 of 8 cores with 64
managers and 500 agents. Traffic went through tunnels that use the machines' own cores, with round trips of 3 ms, and processors may differ
twofold. Each cell lists the runs on three fresh seeds. Version 0.1.0 played the same files, alternately.

| | Must | 81d6946 | With the leader and a manager killed as the big job ends | 0.1.0 |
|---|---|---|---|---|
| `misplaced_pct` | 0.55; 0.65 with kills | 0.33, 0.31, 0.34 | 0.32, 0.35, 0.34 | 6.65, 9.23, 8.26 |
| Promises | | held | held | `reuse` broke |
| `floor_drops` | 0 | 0, 0, 0 | 0, 0, 0 | 304,000 to 383,000 |
| Elections with no fault, start-up included | 0 | 0, 0, **1** | 0, 0, 0 | 10, 3, 5 |
| `reuse_ms` max | 150 | 110, 62, 98 | 76, 74, 76 | 1,737 to 2,167 |
| `start_ms` p99 | 200 | **630**, 160, **300** | **730**, **210**, **250** | 14,630 to 19,140 |
| `spread_w` | 200 | 185, 137, 149 | 191, 160, 156 | 1,340 to 1,386 |
| Job notices, p99 in ms | 100 | **266**, **287**, **339** | **431**, **263**, **386** | 1,031 to 1,863 |
| Cores of the leader; all managers; all agents | | 1.1; 12; 20 | 1.1; 11; 19 | 0.9; 37; 42 |
| A root's peak memory | | 1.8 GiB | 1.7 GiB | 0.9 GiB |

- **Notices miss their must.** Their p50 is 15 to 32 ms. The slow ones are the scheduler's first list, of 8,200 jobs, and the 1,000 or so jobs that end in
  one instant.
- **`start_ms` misses it** in five runs of six. Its p50 is 40 to 50 ms.
- **The election** followed a pause of 176 ms in the leader's garbage collector.
- With the kills, 0.1.0 misplaced 7.65% and 6.67%. In a third run its nodes had not all joined in 25 s. They now join in 11 to 17 s.
- On `inband` the same days misplace 0.90, 0.94 and 0.96%, with no drop or election. One with the rough loads of `inband-day` misplaced 0.91%.
- In one more run, a lowering by 125 MW was enforced in 71 ms, and a new floor for every node in 1.9 s, with no drop or election.
