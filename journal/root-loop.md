# What the leader's loop waits for

**Problem.** One loop renewed leases, applied entries and divided watts. A second goroutine sent its heartbeats for up to 1.6 s when it was busy. That renewed nothing,
and hid a hung leader for 1.8 s. At 250,000 nodes the leader also took 1.4 GB.

## Long work

| Option | Outcome |
|---|---|
| Apply each large entry in slices | Not built. Each of 40 kinds of request would need a state that is half changed and still safe |
| A second state for reads and snapshots | What snapshots had, until 65d1e1db. It doubles the memory |
| **Lend the state to another goroutine** | Chosen. The kernel goes on renewing from a copy of its lines. Entries, snapshots and dry runs all use this |

A lowering that arrives meanwhile waits to be saved: up to 0.25 s behind a snapshot of 250,000 nodes, and 0.5 s behind new floors for all. One that is already in the log stops the renewals, so its 5 s hold.
At first only requests did that. A seed that starved that goroutine for 6 s then renewed watts which a newly found machine's floor had taken, so such findings count too.
Circuits are divided from a copy of the wants, and a lowering scales the last targets.

**Removing the heartbeats' goroutine exposed a stall at once.** On `giant-day` there was an election every second. The bills' collector counted a look at a neighbouring job as 10 ns, but
each look walked all 3,000 ranges of the largest job, so a turn outlasted the election timeout. Sets of nodes now skip ahead by bisection.

## Each change

The roots were real, and played `giant-day`'s notices. Stand-ins (9a2e8452) took the place of managers and agents. Each row is one run, and adds to the row above.
The host had a load of 60 to 180 on 32 cores, so memory and datagrams are sound, cores are rough, and the waits say little.

| Change | Leader's cores | Its peak, MB | Datagrams a second | Single notices: p50; p99, ms | First list, ms |
|---|---|---|---|---|---|
| With the [appended log](root-log.md) | 1.05 | 1,439 | 27,200 | 4.6; 265 | 604 |
| Snapshots store nodes as columns | 1.00 | 1,183 | 27,300 | 4.6; 343 | 589 |
| No second state | 1.05 | 1,064 | 26,700 | 5.2; 314 | 596 |
| A rest of 8 µs an enclave between visits to all | 0.88 | 1,083 | 23,700 | 5.4; 222 | 634 |
| Offers in the order of their managers | 0.82 | 1,063 | 22,700 | 7.6; 2,488, with an election | |
| Lists as differences, and GOGC at 40 for a large heap | 0.92 | 837 | 22,900 | 7.2; 683 | 2,216 |
| Parts of 20,000 nodes, not 8,000; shorter turns for bills; shared names | 0.97 | 763 | 21,800 | 11; 1,188, with two elections | 1,588 |

- By themselves, columns take `BenchmarkLargest`'s snapshot from 56 to 19 MB, its encoding from 640 to 225 ms, and its reading from 1,310 to 710.
- The lower GOGC accounts for the memory in its row, and the collector then takes 0.16 of a core.
- **A first list is slower in parts,** since each waits for a commit. `BenchmarkLargestScheduler` takes 447 to 560 ms for it, bills included, where f1db4f7 took 155 to 195.
  Other entries now pass between the parts, which took 16 to 67 ms each where the whole took over 100. A periodic list has no parts.
- Grouping offers gained less than I expected. The outbox had already joined messages for up to 64 addresses, and most datagrams are summaries.

## Overload that fed itself

| What fed it | Change | Evidence |
|---|---|---|
| Each slow call asked every root for a detour, five times a second | The calls share one search | Notices' p99 was 2.5 s after an election. Through `giant-peak`'s kill it is now 0.33 s; one run each |
| Roots that were short of CPU elected each other | More patience after short stalls | See below |
| A late leader suspected its managers | A silence must be three times the usual gap | Remembering a gap for 30 times its length cost 51 leases under distant roots. Five times costs none |
| Surveys of every enclave while all managers miss nodes | One in 100 ms | Not timed |

My first patience went by the mean lateness of a follower's own ticks. With it, `crowd overload`'s `together` had an election in two runs of three, and f1db4f7 in none: a flood
strains the leader, and begins suddenly. It now goes by the worst recent stall, the leader's too.

Each of the API's defences was then taken out in turn, under 6 s of `together` on 32 idle cores, three runs each. Its other cases were not run.

| | Elections | Root's peak, MB | Lowering: median; worst, ms |
|---|---|---|---|
| f1db4f7 | 0 | 668 to 747 | 242 to 272; 279 to 645 |
| All defences | 0 | 554 to 650 | 131 to 148; 167 to 335 |
| **No heap ballast:** removed | 0 | 559 to 605 | 137 to 157; 187 to 348 |
| No pause of other calls during a lowering: kept | 0 | 633 to 734 | 130 to 182; 153 to 710 |

The pass for handshakes had one run without it, with a median of 206 ms, and was kept.

## Stripes

`hard/striped` has 28,800 parts. Each of the lower rows is a change to the first, in the simulator, where work takes no time.

| | `misplaced_pct` | Pages of offers; of summaries, a second |
|---|---|---|
| Dividing beside the loop | 3.67 | 13,900; 3,400 |
| A quarter of the pause between offers | 3.60 | 20,500; 3,400 |
| That, and four times the divisions | 3.54 | 17,600; 3,400 |
| Managers tell of all parts three times as often | 2.46 | 17,800; 9,700 |
| **Half of a circuit's spare room stays unoffered** | 3.52 | 13,400; 3,500 |
| **That, and parts that bind or were cut are told at once** | 2.70 | 16,400; 5,300 |

So the late wants cost most, and not the late division, as I had assumed. On 16 idle cores, the row before the last misplaced 4.20 to 4.40%, and f1db4f7 5.02 to 5.53. With a core for each root they
misplaced 4.69 to 5.59, and 5.52 to 6.06. The last row gave 3.7 and 3.8 on a loaded host, beside 4.0 without it. The leader's loop is full there, so the aim of 2.5% is missed.
Offers as differences looked like the next step, but [summaries were](root-cadence.md#stripes).

## The list of nodes

Decoding was over half of `BenchmarkNodeList`. The second version of Go's JSON package took the whole from 0.97 to 0.69 s, in one run each on a loaded host. Encoding and sorting are next.

## Not built

- Rosters as differences. Sending them is a tenth of the leader's time while nodes join, and announcements are half.
- All nodes in one array. Only a restored state has that. A node takes 0.65 kB in the state, 0.3 for its key, 0.15 for its sighting and 0.5 in an operator's view.
