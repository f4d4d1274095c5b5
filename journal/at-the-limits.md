# What breaks at the limits that the manual states?

[A cold start](bugs/roots/cold-start-silences-the-roots.md) and [a search of a full day](bugs/bills/full-day-swamps-a-search.md) did, and [256 halls with loads](bugs/halls/many-metered-halls.md) filled their site's leader. A root's catching up held.

*Before* is eaa75b69. Real processes ran over loopback on a virtual machine of AMD EPYC, on cores of their own unless a section says otherwise. A figure is of one run unless several are given. Limits are computed from 1.1 µs to receive a datagram, 0.8 µs for a seal among many keys, 0.2 µs for a miss of the cache, and 12 GB/s for a copy.

## A cold start

250,000 nodes with no grants send each root 167,000 announcements a second. Receiving one, checking it and three misses take 2.5 µs, so the limit is 0.4 of a core, and 0.6 s to hear them all. A root takes about 10 µs, so its loop is full, and what matters is who waits.

Real agents, with 2,500 nodes to an address and no manager, on 32 cores. The builds took turns.

| | Before | Now |
|---|---|---|
| The slowest `status` or `cap set`, ms | 8,343, 7,468, 7,488 | 752, 678, 649 |
| Seconds until all were recorded, the agents' own start included | 28, 21, 20 | 21, 18, 21 |

No 32 cores can run that many agents with their own addresses. So a stand-in sent their announcements from 250,000 addresses, to three roots on five cores. Each row adds to the one above.

| | A second, to the leader | The slowest `status`, s | Lost in its socket |
|---|---|---|---|
| Before | 95,000 | none answered for 12 | 2,000 to 9,000 on each root |
| Announcements stay unopened while the root is swamped | 96,000 | 0.9 | 4,000 to 33,000 on each root |
| The same | 167,000 | 0.3 | 64,000 in 12 s; the backlog overflowed too |
| Repeats are compared without their clocks | 173,000 | 0.5 | 240,000; the backlog did not overflow |
| A turn reads on while there is a backlog | 169,000 | 0.3 | 1,100 |

I had expected the socket's losses to be the harm. It was the queue behind the socket. The second change alone made the losses worse, probably since a backlog that drops nothing leaves less time for reading.
The start on separate machines, which [lost 437,000](large-days.md#the-948-leases), was not repeated. Neither was a start with managers.

## A root that catches up

Five roots had 250,000 nodes and 10,000 jobs, with a stream of notices. Only 12,000 nodes were live, a third of them swinging, on eight cores in all. A follower came back five times, and each time the cap was lowered at once. This is the fixed build.

| Its disk | The leader | Seconds until it followed | The lowering, s |
|---|---|---|---|
| Empty | lives | 1.9 | 0.19 |
| Old | lives | 1.7 | 0.39 |
| Empty | is killed within 0.9 s | 1.6, 2.0 | 0.28, 0.32 |
| Old | is killed within 0.9 s | 2.2 | 1.21 |

The history had no fall, and no notice took 0.7 s. Moving a file of 16 MB takes a few milliseconds, but reading such a snapshot [takes 0.7 s](root-loop.md#each-change). Two of the three elections were followed by takeovers between healthy managers, which was not traced.

## 256 halls

| | Before | Now | Limit |
|---|---|---|---|
| A ping among 256 halls with loads, µs (`BenchmarkTheMostHalls`) | 3,300 | 150 | 8, for its three datagrams |
| A reading, with the step and the entry that follow, µs | 76,000 | 900 | 250, for a sync |
| 40 live halls on six cores: the site's leader, in cores, with no loads; with noisy meters. 7d1bbada took 0.11; 0.24 | 0.09; 0.41 | 0.10; 0.21 | |
| 256 live halls with no loads, on 32 cores: the site's leader, in cores | 0.76, 0.76 | 0.54 | 0.02 for the pings alone |
| A lowering there, s | 0.33, 1.27 | 1.32 | |
| 256 halls with loads, of which 16 are live, with the site's roots on one core: the leader's share of it; a lowering, s | 0.85; 1.70 | 0.32; 0.28 | |

**256 live halls with meters have not been run.** So the old build's failure is only computed: with 16 live it kept its promises, at 7 entries a second. All 256 take 25 cores with no loads, and the runs ended before the meters began. The leader would then be near a full core, since each ping still visits every hall.
Each reading in any hall also changes every hall's loan. With 16 live meters the site wrote 78 entries a second, and each hall 25. A simulated site with 256 wrote 330.

## A full `jobs.db`

Three roots on four cores had generated files of about 900 MB, with 13 months of totals. Reading the records' 260 MB takes 0.02 s, and decoding them 3.4 s of a core.

| Seconds | 30 days of 43,000 jobs, before | One day of 1,400,000, before | That day now |
|---|---|---|---|
| `job show` | 0.06 to 0.15 | 0.05 | 0.05 |
| `usage` | 0.7, by user for 13 months | 0.07 | 0.17 |
| `job list --since 2d` | 0.3 to 0.4 | 7.6, and then over 10 | 3.6, and then 6.7 |
| A search by user; by node | 0.7 to 0.9; 2.0 to 3.2 | over 10; 9.7 | 3.8; 1.4 |
| All jobs as CSV | 42 | failed after 40,000 | **failed after 120,000** |
| `backup` | 14 | | |
| An empty root's copy | 62 | | |
| `restore` on three roots at once; until nodes have leases | 52; 67 | | |

A root lets each caller rest for as long as its last answer took, so a search that follows another includes that. These are open:

- **Each page of a search reads its whole day,** since the file has no index by the end. That has [a fix now](bugs/bills/page-of-a-search-reads-its-day.md).
- **The leader changed once during that CSV,** which ended it. Three roots shared the four cores, and a search takes four. It was not traced.
- **Dropping such a day is one write of about 13 s,** and of 500 MB of memory. `job show` passed its timeout meanwhile. The cap did not wait.
- **A restore leases nothing until the records are in.** By itself that takes 27 s of a core, of which half is the inserts, a sixth checks of the file's pages, and an eighth decoding.

## Commands

About 60 commands and calls were timed on 1,000 nodes, once each with 7d1bbada and eaa75b69. Most took 0.05 to 0.07 s in both, of which 0.035 is the program's start. Five differed by about 0.1 s, each in eaa75b69's disfavour, and were not repeated: `token list`, `token create`, `limit add`, `circuit list` and a dry run of `circuit import`.
On 100,000 nodes, with 30,000 of them live on four cores, eaa75b69 took under 0.3 s for all but these:

| | Seconds |
|---|---|
| `node list` | 0.71 to 0.81, and 1.6 after an import. **It still misses 0.5** |
| The same as JSON; `/v1/nodes`; `/v1/nodes/table` | 0.66; 0.99; 0.31 |
| `circuit import` of 2,500 racks; its dry run | 5.1, with a takeover; 0.54 |
| `node add` of 100 | 1.2 |
| A dry run of a floor for all; `backup`; `token create` | 0.54; 0.58; 0.47 |

Compiling the pattern of types' names only when it is needed saved 1 to 3 ms of the start, which is within the noise, and was not kept.
