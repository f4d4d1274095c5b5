# Where does the time go when a large job ends or starts?

On 9,600 nodes it goes to the devices, and we are within twice the limit. On 250,000 nodes and 32 cores it goes to waiting for a core, and we are at about ten times the limit. Behind a meter it goes to the BMCs' `settle`, and to watts that never come.

## Method

The main job is the end of a job on five twelfths of the nodes, and later the start of another. Real processes played each day on 32 cores of AMD EPYC, over loopback.
The commit "Trace each stage of a large job's end and start, for a trial" follows one node in 3, 7 or 101. A node counts if the event moves its ideal by over 5% of its range.
It has passed a stage once four fifths of its move have. That move ends at its ideal, or at the furthest that its setting got within 10 s, or 30 s behind the meter.

*Before* is eaa75b69. *Now* is b7032042, which took turns with 0.6.0 on the same seeds. It has the changes to [long jobs](long-jobs.md), [trials](trials.md) and [takeovers](quick-takeovers.md), but for their last mends, and not the [rules for `redfish`](plain-rules-for-writes.md).

## The limit

A watt may be granted again only once its cut has landed and settled, on a clock that may be 5% fast. The raise must then land too. The notice takes one commit, and four messages take under 1 ms in all.

| Donor; taker | Cut | `settle` | Raise | With the notice, ms |
|---|---|---|---|---|
| `inband`; `inband` | 20 | 105 | 20 | **147** |
| `gpu`; `gpu` | 120 | 1,050 | 120 | **1,290** |
| `redfish`; `gpu` | 2,000 | 6,300 | 120 | **8,420** |
| `redfish`; `redfish` | 2,000 | 6,300 | 2,000 | **10,300** |

On one machine, `campus-peak` must also write to about 200,000 nodes, which takes [about 250 ms of all its cores](large-days.md#where-the-loss-goes). That makes its limit about **400 ms**. Two of its leaders die as the job ends, and an election is not counted.

## The phases

Cells are milliseconds from the event until half, nine tenths and all of the nodes had passed. Offers count enclaves, and loans count halls. Each column is one run: the slowest of three by its ninth tenth.

| | `lockstep-day`: end | start | `campus-peak`: end | start | `metered-campus`: end on `gpu` | start on `gpu` |
|---|---|---|---|---|---|---|
| The notice is saved, in each hall | 4 | 6 | 141; 262; 585 | 3,653; 4,761; 8,227 | 6; 6; 9 | 4; 4; 8 |
| The manager knows | 13; 16; 29 | 14; 16; 17 | 340; 617; 1,018 | 3,066; 8,011; 8,553 | 13; 16; 17 | 14; 41; 69 |
| The cut is sent | 56; 103; 8,086 | 30; 55; 7,435 | 346; 1,113; 9,376 | 1,733; 4,500; 8,812 | 132; 226; 22,517 | no traced node |
| It has landed | 82; 125; 8,106 | 69; 85; 7,465 | 513; 1,306; 9,480 | 1,841; 4,569; 8,863 | 269; 365; 22,638 | |
| It has settled | see below | 187; 204; 7,624 | 827; see below | 2,793; 4,936; 9,060 | 1,332; 1,426; 26,728 | |
| The site has raised the loan | | | none rose | 556; 2,256; 2,346 | 927 | 73; 73; 1,906 |
| The root has raised the offer | 177; 185; 207 | 210; 214; 219 | 1,192; 1,834; 2,233 | 1,126; 3,154; 5,079 | 2,922; 2,924; 3,787 | 10,014; 10,209; 10,216 |
| The taker's want covers it | 0; 177; 34,830 | 16; 17; 18 | 0; 691; 22,287 | 368; 1,362; 3,822 | 0; 1,383; 2,982 | 44; 72; 1,159 |
| The raise is sent | 207; 251; 474 | 214; 234; 273 | 897; 2,146; 6,331 | 1,475; 4,993; 9,174 | 3,147; 3,722; 3,789 | 9,001; 10,105; 10,296 |
| **It has landed** | **238; 282; 497** | **244; 267; 297** | **1,036; 2,244; 6,354** | **1,611; 5,092; 9,250** | **3,273; 3,873; 3,975** | **9,126; 10,233; 10,432** |
| Nine tenths, over the limit | 1.9 | 1.8 | 5.6 | 13 | 3.0 | 1.2 |
| Of the ideal gain, the takers got | 96% | 100% | 98% | 99% | **24%** | **59%** |

- The metered columns are of one run from before, on five cores of a shared host. On `redfish`, the end's raises landed after 3,674; 4,263; 21,072 ms and the start's after 1,873; 17,832; 19,097. They brought 39% and 57% of the ideal gain.
- An end counts only if it lifts some nodes' ideals. That left two runs of `lockstep-day`, and one of `campus-peak`.
- A manager need not cut what nobody asks for, so after an end it holds many idle nodes' watts for seconds. The same goes for the last cuts in each column. No taker waits for those, as the raises show.
- A taker whose demand is seen needs no notice. That is why raises on the campus come before its notices are saved.

| Nine tenths landed, ms, three seeds | 0.6.0 | Now |
|---|---|---|
| `lockstep-day`: start | 275, 283, 272 | 267, 256, 257 |
| `campus-peak`: start | 6,208, 5,602, 3,768 | 4,744, 2,805, 5,092 |

Before, on three other seeds, `lockstep-day` took 199 to 258 ms for the end and 235 to 242 for the start.

| A single notice until it is saved, ms | Typical | Slowest 1% |
|---|---|---|
| `lockstep-day` | 7 to 8 | 68 to 131 |
| `metered-campus`, before | 4 to 5 | 19 to 34 |
| `campus-peak` | 164 to 380 | 4,200 to 8,600 |

## What the machines did until then

These are percentages of one core for a process, from the start until nine tenths of its raises had landed. They come from the kernel's counts for up to 16 processes of each role. Sending is all time in the kernel, and the disk is the time in writes of the log.
Threads that wait for a core add up, so that column can pass 100. For the rest of its time, a process waits for a message or a device.

| | Computing | Sending | On disk | Waiting for a core |
|---|---|---|---|---|
| `lockstep-day`: root | 13 | 14 | 12 | 68 |
| manager | 10 | 5 | 0 | 46 |
| agent of 10 nodes | under 1 | under 1 | 0 | 8 |
| `campus-peak`: root | 9 | 5 | 20 | **146** |
| manager | 10 | 1 | 0 | **87** |
| agent of 500 nodes | 2 | under 1 | 0 | **56** |
| `metered-campus`: root | 5 | 3 | 2 | 17 |
| manager | 7 | 2 | 0 | 17 |
| agent of 108 nodes | under 1 | under 1 | 0 | 3 |

## Why the last were last

- **`lockstep-day`.** The start has no late want. A third to a half of its last tenth are under one manager of twenty, and they wait for others' cuts. After an end, 11 to 18% of the last tenth still had to show their demand.
- **`campus-peak`.** No manager has over a fifth of the last tenth, and one hall has 20 to 44%. The late ones are mostly where the notice was late, and that waits for a core: in this run some took 8 s. The day [would use about 44 cores](dear-grants.md).
- **`metered-campus`.** A job on `gpu` starts as late as `redfish` donors allow. Most of the ideal gain never comes, since the ideal includes the meter's margin.

So on 9,600 nodes, quicker code can gain at most 120 ms of a wait of 270. The loss there is in [knowing what a node wants](trials.md).

## The days' scores

| In turns, on the same seeds | 0.6.0 | Now | Target |
|---|---|---|---|
| `lockstep-day`, nine seeds: runs that broke `reuse` | 9 | **0** | 0 of 10 |
| `work_lost_pct`: mean; range | 6.06; 5.20–7.05 | 5.99; 5.45–7.40 | no worse |
| `misplaced_pct`: mean; range | 2.46; 2.14–2.76 | 2.41; 2.06–2.58 | |
| `campus-peak`: `floor_drops` | 5,011, 684, 498 | **2,673**, 0, 0 | 0 |
| `misplaced_pct` | 6.02, 4.57, 3.97 | **5.08, 3.73, 3.79** | 3.0 |
| Runs that broke `reuse` | 1 | 0 | |
| Seconds that the cores waited for their host | 151, 263, 5 | 55, 9, 11 | |

Three days of 9,600 nodes ran at a time, on 10 to 12 cores each. Work lost was higher than under 0.6.0 on four seeds of the nine, by up to 0.35. In the simulator, [one seed of ten](trials.md) still breaks `reuse`.
**The host flatters the first two pairs of the campus.** In the third, where it was fair, the score gained only 0.18.

Before, on three other seeds, `campus-peak` had 21,069, 1,019 and 3,586 drops, and misplaced 4.9 to 5.5%. `lockstep-day` broke `reuse` each time. So did `metered-campus`, which lost 22.9, 13.6 and 21.6% of its work.
