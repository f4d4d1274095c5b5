# Where a job notice waits

**Problem.** On `giant-day` a single notice took 60 to 81 ms at the median and about 1 s at p99, where the targets were 5 and 100 ms. **Both are still missed,** and the changes below gain a quarter at most.

## The trace

A trial build logged the time at each stage of each notice, and the length of each turn of the leader's loop. These are single runs of seed 5 on 32 cores, before any change.

| Stage, ms: p50; p99 | `giant-day` | `huge-peak` |
|---|---|---|
| Until the scheduler sends it. A job's end waits for its start, which may be in the first list | 1.6; 916 | 0.3; 7 |
| Client, TLS, HTTP/2 and parsing | 1.2; 597 | 0.9; 42 |
| The queue, and the wait for a turn | 13; 326 | 1.8; 36 |
| The commit, until it is applied | 32; 132 | 12; 47 |
| The answer's way back | 3.0; 81 | 0.5; 25 |
| All | 61; 1,056 | 16; 133 |

- **On `giant-day` the leader's loop is never idle.** Its turns filled 43 s of 45, though a profiled run's loop took under 30 s of CPU, start-up included. The rest is presumably the wait for a core. A tenth of the turns took over 20 ms, and a notice needs about three.
- Of those 30 s, reading took 7, offers and rosters 5, entries 4, bills' turns 3 and rebalances 1.4. The collector of garbage took 13 s beside the loop.
- **The slowest hundredth has three causes.** 1,100 jobs end at once, and notices that follow them wait up to 0.9 s in the queue. The first list takes 2.7 s. And one snapshot holds the state for 0.3 to 0.5 s.
- On `huge-peak` the median is mostly the leader's [patience](root-cadence.md), and the slowest meet the election or the lowering.
- At 9,600 nodes, `perf` gave the five roots' `Apply` 3% of their CPU, their disks 16%, Go's monitor 15% and its scheduler 14%.

## Each change

*Busy* is a day of 19,200 nodes in 300 enclaves, with jobs of three scattered nodes, 570 notices a second, and three bursts of 1,100 ends. Two builds played it at the same time on a loaded host.
Their medians and cores then agree within a few per cent, and their p99 only within about 15%. Each figure is one run.

| Change, by itself | Effect |
|---|---|
| **The bills' index has a bit for each node of a run** (912b6ef8) | Busy: bills' turns fell from 5.1 to 1.4 s, and the median from 17.5 to 13.1 ms. The roots took 5% more CPU, as the freed loop took more turns |
| **Calls share stamps, and copy none** (f1d9a4a9) | The copies were 2% of the leader's profile. Busy: within the noise |
| **Sorted names are compressed without a copy** (ef46b971) | A start on 125,000 nodes: 47 to 41 ms in one pair, and no gain in another. That copy was the largest garbage of a list |
| **A posted function ends the rest between turns** (92423168) | `huge-peak`'s wait for a turn: 1.8 to 0.7 ms, together with the rows above. Busy has no such rests |
| **A snapshot's runs are encoded beside its nodes** (8b7218fa) | Busy: the longest hold fell from 79 to 52 ms. `huge-peak`: 106 to 52. `giant-day` has no free core, and stayed at 300 |
| **A patient leader rests for half its patience between visits** (6083590d) | Roots' cores: 2.04 to 1.96 on `huge-peak`, and 1.21 to 1.17 on a small copy. No gain at 9,600 nodes. Scores moved by 0.03 at most |
| **The client makes room for a list of nodes first** (d76f5a10) | Growing it was 28 ms of 150 in the profile. Not timed by itself |
| The client gathers its writes (5faefa63) | **Lost.** Busy's p99: 310 to 302 ms, and 616 to 661 |
| The leader rests for an eighth of its managers' pace (3d2cf268) | **Lost.** `giant-day`'s median was 50 ms with this and the row above, and 46 without. At most visits the usual pace was zero |
| It rests for twice as long as its last visit took | **Lost.** Busy, starved of cores: 119 to 118 ms, and 55 to 48. The score went from 0.53 to 0.55, and from 0.33 to 0.47. It was three lines, and was not kept |
| Prefetching a job's nodes (0be5c58b); an enclave's jobs (19b1c3a0) | **Lost.** A first list: 124 to 122 ms. Busy's median: 10.0 both ways |
| No rest between turns | **Lost.** `giant-day`: 61 to 54 ms, for 9% more CPU, and a p99 of 1,421 |
| A leader's turns are always 1 ms apart | **Lost.** It halves them at 9,600 nodes, saves 3%, and would delay every summary |
| `GOMAXPROCS` of 4 | **Lost.** 1.19 to 1.20 cores |
| `O_DIRECT` for a write and its sync; with `O_DSYNC` | **Lost.** 615 µs became 617; 699 |

With the first five rows, `giant-day` gave 46 and 878 ms, and `huge-peak` 14 and 123. The agents had also become cheaper meanwhile.

## Beside the release

Three alternate runs on 32 idle cores. The first pair waited 108 and 12 s for the host, and the others under 3.

| | Target | f1db4f7 | 13da25ce |
|---|---|---|---|
| `Commit`, ms | 1.2 | 2.18, 1.69, 1.69 | **2.29, 1.27, 1.38** |
| A first list, ms | | 214, 171, 215 | 532, 408, 531 |
| 1,100 ends, ms | | 210, 212, 185 | 240, 143, 117 |
| `NodeList`, the mean of two calls, s | 0.6 | 0.61, 0.57, 0.59 | **1.00, 0.92, 0.95** |
| `audit` of `BenchmarkDir`'s record of 100,000 nodes, s | 15 | 26.5, 16.4, 15.9 | 13.0, 13.6, 14.0 |

Both lists are slower than in the release. `NodeList`'s first timed call seems to be the slow one: [alone](real-figures.md#half-failures-and-the-roots) it has taken 1.4 s, and six calls before these changes averaged 0.64. That was not traced.

## Wrong guesses

- **A burst waits for the client's system calls.** With them gathered it took as long.
- **Work that is removed saves CPU.** A quicker loop commits more often, and a commit's wake-ups cost more than the work did.
- **Managers on a full machine always set a pace.** They did so at fewer than half of the leader's visits.

## What is left

A commit waits for two syncs in a row, of the log and then of the mark. That order exposes an old copy of a disk, so it stays.
A median of 5 ms would need Raft and `Apply` on another goroutine than the leases, or a core that the leader has to itself. The stages outside the loop alone take 6 ms on `giant-day`.
