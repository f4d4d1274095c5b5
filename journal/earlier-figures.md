# Figures that the manual no longer gives

**Problem.** The manual's page of figures had grown over three releases, and most of it had been measured with an estimator that no longer exists. A reader could not tell which numbers described the program.
Marking each section with its build was tried first, and the README still quoted them as current. So [the page](../docs/performance.md) now has fewer figures, and these moved here as they stood.
"Now" is the day of each run. A *must* was a target to meet, and an *aim* one to try for.

| Sections | Measured with |
|---|---|
| Targets to Growth, apart from Parallel jobs | The estimator of 0.2.0 or an earlier one. Days are seeds 201 to 205 of [an earlier generator](one-generator.md) |
| Parallel jobs | The first forecasting networks, at 1f675e7c |
| Large days, and the roots' stages | Builds from f1db4f7 to d0c72f84 |
| Overloading the API | The build of 555b88f8 |

Unless a section says otherwise, figures come from real processes on one virtual machine: 32 cores of AMD EPYC, 125 GiB, Linux, loopback.
Each is a median, with the range, or one run. Days were run on seeds that nothing was tuned on. Apart from the exceptions that the sections name, every run passed its [audit](../docs/dev/audit.md), which also
defines the scores, and had no `floor_drops`. `inband-day`, `rough-day`, `halcyon-day`, `wired-day` and `huge-day` had the machine to themselves. Most others
went two at a time, on 16 cores each. The host had other tenants, and a dagger marks runs whose cores waited for it for 100 s or more in all.

## Targets

Apart from [Parallel jobs](#parallel-jobs), the sections from here to [Other devices](#other-devices) were measured with the estimator of 0.2.0.
The [journal](forecasting.md#the-result) compares the two. All have 9,600 nodes, 5 roots and 20 managers. Days have five runs, and the rest three.

| `misplaced_pct` | Device | Must | Aim | Now |
|---|---|---|---|---|
| `inband-day` | `inband` | 2.0 | 1.3 | **1.51** (1.45–1.63) |
| `mixed-day` | `inband` and `bmc` | 3.2 | 2.4 | **2.61** (2.53–2.86) |
| `bmc-day` | `bmc` | 5.6 | 4.6 | **5.80** (5.45–5.95) |
| `rough-day` | `ideal` | 0.45 | 0.3 | **0.38** (0.34–0.42) |
| `halcyon-day` | `ideal` | 0.38 | 0.25 | **0.31** (0.28–0.33) |
| `hard/flicker` | `ideal` | 11.5 | 8 | **11.44** (11.43–11.45) |
| its changes a node a second | | 3 | | **2.7** (2.6–3.5) |
| `hard/fast-swing` | `ideal` | 2.9 | 2.0 | **2.86** (2.72–3.16) |
| `hard/noisy` | `ideal` | 1.2 | 0.8 | **1.07** (1.06–1.07) |

| `big-job-ends`, ms, one run† | `inband` | `bmc` |
|---|---|---|
| `reuse_ms` max; the musts are 400 and 5,000 | 174 | 2,087 |
| `start_ms` | 180 | 2,580 |
| `lower_ms` | 50 | 987 |

- **`bmc-day` misses its must.** It is 0.06 to 0.35 ahead of the best poller, seed by seed. Two thirds of its loss are dips and gaps that end before a watt could move. Its `start_ms` has a p99 of 11 to 21 s.
- No aim is reached. `fast-swing` and `flicker`'s changes each missed their must in one run of three.
- On `inband-day`, `start_ms` has a p50 of 250 and a p99 of 1,080.

## Parallel jobs

These jobs are a [model](../docs/dev/scenarios.md#synchronous-jobs) of nodes that wait for each other; no real job was measured. Each figure is the mean `work_lost_pct` of
60 drawn machines of 256 nodes, by `simulate compare`. The [journal](forecasting.md#the-result) has the seeds, and runs on real processes.

| Device | wattlease | The best baseline on each machine | Equal split |
|---|---|---|---|
| `ideal` | 2.53 | 4.79 | 13.92 |
| `inband` | 3.71 | 6.07 | 13.92 |
| `bmc` | 8.65 | 6.98 | 13.92 |

On `bmc`, an equal split does better than wattlease where jobs last under a minute.

## Circuits

`wired-day` has 150 racks and 10 rows, two lowerings, a move and a takeover. It has three runs, and the rest one.

| | `misplaced_pct` | A circuit's lowering, slowest, ms | Cores of the roots; of the managers |
|---|---|---|---|
| `wired-day`; the must is 0.55 | 0.32 (0.30–0.33) | 6 to 7 | 1.32; 1.49 |
| `halcyon-day` on the same seeds | 0.32 (0.31–0.33) | | 1.25; 1.43 |
| `wired-day` with `follow_jobs` | 0.39 | 9 | 1.91; 2.09 |
| on `inband`, and with no circuits† | 1.43, and 1.58 | 34 | 1.39; 1.76, and 1.22; 1.71 |
| `huge-day` with 1,600 racks and 100 rows† | 1.14 | 604 | 2.51; 5.80 |

With `follow_jobs` nearly every rack is split, and spare cores matter. On 14 cores of an overloaded host it misplaced 1.7 and 2.9%, and broke `reuse`.

## Half failures

One run each, of the files in `scenarios/hard`. The [journal](half-failures.md) has other cases, and a link of 5 Mbit/s.

| `misplaced_pct` | With the fault | Without | Must |
|---|---|---|---|
| `deaf-managers`† | 0.68 | 0.62 | within 0.2 |
| `slow-leader`, at 100 ms and at 50 ms | 1.30, 1.14 | 0.57 | within 1.0 |
| `distant-roots` | 4.78 | | under 8.5 |

## Other controllers

These are **models**, not the real products. They drive the same devices and raise a node only into watts that have settled. They meet no
network or faults, and each poller has the best of its tunings on the very scenario. The same code scores them, on the same files.

| `misplaced_pct` | Device | Equal split | 1 s poller | 3 s and 9 s poller with priorities | 1 s poller with priorities |
|---|---|---|---|---|---|
| `inband-day` | `inband` | 8.99 | 7.49 | 5.24 | 4.57 (3.71–4.85) |
| `mixed-day` | both slow ones | 10.37 | 8.99 | 6.14 | 5.59 (4.97–6.02) |
| `bmc-day` | `bmc` | 8.54 | 8.25 | 6.31 | 6.02 (5.57–6.15) |
| `rough-day` | `ideal` | 8.88 | 7.19 | 4.98 | 3.47 (3.37–3.54) |
| `halcyon-day` | `ideal` | 8.59 | 6.89 | 4.86 | 3.49 (2.97–3.74) |

With every job made `normal` (`--no-priorities`), which is fairer to controllers that know no priorities. These are five other seeds, and wattlease was not run on them.

| `misplaced_pct` | Equal split | 3 s and 9 s poller | 1 s poller |
|---|---|---|---|
| `inband-day` | 4.48 | 3.85 | 3.29 |
| `mixed-day` | 5.42 | 4.75 | 4.29 |
| `bmc-day` | 4.75 | 4.18 | 4.08 |
| `rough-day` | 4.34 | 3.76 | 2.49 |
| `halcyon-day` | 4.20 | 3.63 | 2.49 |

## Measured workloads

`misplaced_pct` in the simulator, one run each, with the best 1 s poller's in brackets. They were [imported](../docs/dev/import.md) from public data: job
logs and power traces of Argonne's Theta and Aurora, and Sustainable Metal Cloud's MLPerf Training v4.0 results. The estimator was partly tuned on them.

| Workload | `inband` | `bmc` | `ideal` | Equal split |
|---|---|---|---|---|
| Theta's jobs with Aurora's power | 1.52 (2.84) | 3.72 (3.17) | 0.24 (2.31) | 6.62 |
| Theta's jobs with MLPerf's power | 2.71 (3.82) | 6.76 (5.47) | 0.43 (3.39) | 11.94 |
| MLPerf's power alone | 1.93 (2.63) | 4.85 (4.02) | 0.40 (2.34) | 9.78 |
| Aurora's power alone, which is nearly flat | 0.12 (0.06) | 0.15 (0.06) | 0.05 (0.06) | 0.06 |

wattlease is behind the poller on `bmc` here, and on noisy sensors slightly behind an equal split where demand is flat.

## Other devices

In the simulator, one run each: a drawn day of 2,400 nodes, and two steady loads of 512 nodes under a cap that binds. In one, half the nodes
are idle. In the other, a low-priority job gets what a steady one leaves. Times are in ms. Only `reuse` ever broke.

| `write`, `settle`, `sample`, `window` | `error`, `bias`, `flag` | Day's `misplaced_pct` | Best poller | `reuse` breaks on |
|---|---|---|---|---|
| 20, 0, 50, 0 | 0, 0, yes | 0.62 | 3.49 | |
| 10, 50, 50, 50 | 0.005, 0.02, no | 0.89 | 4.23 | |
| 5, 30, 1000, 1000 | 0.02, 0, no | 3.10 | 5.10 | |
| 50, 250, 200, 500 | 0.03, 0.005, no | 3.21 | 4.82 | |
| 200, 400, 250, 250 | 0.02, 0.01, no | 3.70 | 4.67 | the day |
| 300, 600, 500, 500 | 0.01, 0.005, no | 4.83 | 5.66 | |
| 100, 2000, 100, 100 | 0.01, 0, yes | 5.07 | 5.34 | |
| 500, 0, 1000, 1000 | 0, 0, no | 5.07 | 4.74 | |

On 40 devices drawn within the limits, with smaller loads, `reuse` held on every day and half-idle load. Beside a steady job it broke on 1 with 2% noise and on 4
with none, all of which have a 3% error, and on 9 when that job's demand moved by under 3%. [Devices](../docs/dev/device.md#what-a-poor-sensor-costs) says why.

## Growth

Cores used, on `ideal` devices. An agent's cost includes its simulated device. The [journal](managers-cores.md#against-the-release) compares these with 0.1.0.

| | `small-day` | `halcyon-day` | `lone-manager` | `huge-day` |
|---|---|---|---|---|
| Nodes, and nodes in a process | 960, 1 | 9,600, 10 | 9,600, 10 | 100,000, 500 |
| `misplaced_pct` | 0.42 (0.39–0.43) | as above | **0.56** (0.52–0.57) | **0.63** (0.62–0.67) |
| its must | 0.45 | | 0.5 | 0.6 |
| Datagrams to and from a node each second | 9.6 (9.4–9.7); must 12 | 3.7 | 3.4 | 0.9 |
| All roots | 0.40 | 1.25 | 0.99 | 2.30 |
| All managers | 0.23 | 1.43 (1.38–1.47); must 1.5 | 0.66 | 4.25 |
| All agents | 1.36 | 3.38 | 2.95 | 7.30 |

- **`lone-manager` and `huge-day` miss their musts.** A swing of 4,000 nodes takes one core about 70 ms.
- Held to half a core, the lone manager misplaces 1.2% or more, and can break `reuse` ([journal](backlog.md)).
- A node with an agent to itself gets [coarser steps](../docs/dev/architecture.md#sharing), so `small-day` shows what to expect of such a machine.

## Large days on one machine

A *peak* day has `inband` devices in racks and rows. The leader and a manager die as its largest job ends, and then the cap is cut. `huge` is 100,000 nodes, and `giant` 250,000.
The first two rows were played alternately on three fresh seeds, and the others once or twice. Only `campus-peak`, which is `giant-peak` in twelve halls, had floor drops or elections without a fault. Roots and managers could raise their priority.

| | Cores | `misplaced_pct` | Must | `start_ms` p99 | Cores of managers; agents; roots |
|---|---|---|---|---|---|
| `huge-peak`, f1db4f7 | 32 | 2.37†, 1.91, 2.06 | | 2,160–2,820 | 7.7–8.1; 11.1–11.9; 3.1–3.5 |
| `huge-peak` | 32 | **1.79, 1.76, 1.88** | 1.6 | 1,740–2,320 | 5.7–6.1; 6.9–7.2; 2.0 |
| the same | 12 | 3.78 | | 4,420 | 4.0; 5.9; 1.7 |
| with `own_addresses` | 20 | 3.97 | 1.9 on 32 | 4,620 | 6.2; 9.8; 2.0 |
| `giant-day` | 32 | **2.57**, and `reuse` broke | 0.6 | 2,010 | 11.1; 16.2; 2.3 |
| `giant-peak` | 32 | **2.97** | 1.6 | **3,970**; must 1,500 | 11.3; 17.0; 2.5 |
| `campus-peak` | 32 | **4.96, 4.22**, with 1,380 and 0 drops | 2.5 | 7,160–8,520 | 10.6–11.3; 13.1–13.4; 5.6–6.0 |

Every must is missed. The last five rows filled their cores, so their managers set a pace. The [journal](managers-cpu.md) says where the time goes.

| Stage, µs | Floor | Now | Benchmark of the floor |
|---|---|---|---|
| A datagram to and from a node with its own address | 4.1 | about 6 | `Floor` in `protocol/datagram` |
| A manager's second for each node, on `huge-peak` | 8, for 11 messages and 1.3 datagrams | 57–61 | that, and `Floor` in `base/cache` |
| The same with own addresses, on a day of 4,000 `ideal` nodes | 20, for 9.5 datagrams | 70, in one run | the first row |
| An agent's second for each of its 500 nodes | 13, with 10 samples too, and 15 more for its wake-ups | 69–72 | the same, and 45 µs for a wake-up |

These floors, and the first row, were timed on a busy Intel Xeon. `lab run --profile` gives the figures of today.

## The roots' stages

Floors are computed from this machine's limits. `go test -run xx -bench NAME` repeats a row, in the package that has that benchmark. Most rows are one run. The journal has [each](root-loop.md) [change](root-cadence.md).

| Stage | Floor | Now | Benchmark |
|---|---|---|---|
| A write to the log, ms | 0.18, one sync | 0.27 | `Append`; `Mark` times the sync |
| A commit on five roots, ms | 0.32 | 1.33–1.63, by the host; must 1.2 | `Commit` |
| A first list of 8,200 jobs on 250,000 nodes, ms | 15 | 432 | `LargestScheduler` |
| 1,100 of those jobs end at once, ms | one commit | 139 | `LargestScheduler` |
| A snapshot of them, ms | 7, to read the nodes | 225 | `Largest` |
| A list of 100,000 nodes, before it is printed, s | | 0.38–0.60 on a busy host; must 0.6 | `NodeList` |
| The leader's peak memory at 250,000 nodes, GB | 0.03 | 0.74; must 0.8 | `lab run` of `giant-day` |
| `misplaced_pct` under 2,100 circuits that span enclaves | | 2.69; must 2.5 | `lab run` of `hard/striped` |

## Overloading the API

`crowd overload --for 8s` ([testing](../docs/dev/testing.md#load-on-the-api)) gives each load a new cluster of 9,600 nodes, and times a lowering twice a
second, from a new client's start until "enforced". About 200 ms of that is the wait for the sensors. There were three runs, with no election and no floor drop.

| Load | Root's peak, MB | Lowering: median, worst, ms |
|---|---|---|
| none | 102 | 233, 245 |
| `empty-objects`: 8 MiB of `{}` | 199 | 230, 238 |
| `wide-notices`: 250,000 names, 100 a second | 205 | 234, 252 |
| `idle`: 8,000 connections with no token | 299 | 233, 243 |
| `handshakes`: 564 callers | 249 | 229, 237 |
| `no-token`: 10,000 callers | 383 | 230, 238 |
| `history`: 40 readers while it is filled | 392 | 233, 246 |
| `wide-floors`: all floors, some nodes silent | 95 | 232, 296 |
| `pending`: floors of silent nodes | 229 | 254, 291 |
| `moves` | 200 | 246, 272 |
| `small-notices`: 6,000 callers | 738 | 281, 356 |
| `large-notices`: 4,800 scattered nodes each | 465 | 249, 281 |
| `lists`: reconciliations of 19,600 jobs | 528 | 236, 333 |
| `reads`: 4,060 callers | 712 | 234, 270 |
| `slow-readers`: 2,000 | 483 | 230, 242 |
| `forwarded`: notices through a follower | 608 | 238, 299 |
| `caps`: 40 tokens | 477 | 56, 92 |
| `together`: all but `caps` | 764 | 248, 589 |

No load takes a root past 1 GB. `together` delayed a lowering by more than the bound of 200 ms in one run of the three, in which the cores waited for their host.
With fewer cores it is slower, and can cause an election.

## What took their place

Most of the real runs below have since been [repeated](real-figures.md).

| Figures on the page | Build | Seeds |
|---|---|---|
| Small machines, and simulated days | e5552a27 | [Those of telling-lockstep](telling-lockstep.md#the-result) |
| 9,600 nodes on real processes | 2ee07c1b | 9101 to 9103. The baselines did not finish on these in the 55 s that they were given |
| `huge-peak` | c404dbf3 | 93151 to 93153 |
| `giant-day` | d0c72f84 | [Those of managers-cpu](managers-cpu.md#the-result) |
| `campus-peak` on one machine; separate machines | 9f6459c0; d6123d9c | 7 and 8; 7 |

The networks were trained further after the last two rows. The real runs, but for `huge-peak`, still had [two routines in assembly](managers-cpu.md#each-change-by-itself), which had saved managers up to 9% of their CPU and agents 3%.
Circuits at 9,600 nodes, half failures, measured workloads, other devices and the flooded API have not been measured again.
