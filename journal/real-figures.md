# The figures from real processes, beside 0.3.0

**Problem.** The manual's real runs came from [five builds](earlier-figures.md#what-took-their-place). All were older than the work on [swings](swings.md) and [fetching](fetching.md), and `giant-day` had one run.

**Method.** 62e133a3, on a virtual machine with 32 cores of AMD EPYC. Its `lab generate` drew each day from seeds 64201 to 64203, which nothing was tuned on. f1db4f7 played the same files, alternately, and each build audited its own runs.
Every run is listed. The cap and the other safety promises held in all of them. Five fixes came later. Two of them, 25416f73 and e334453a, change the controller on slow devices.
The simulated tables against rivals have [their own entry](slow-devices.md#the-result).

**The host was a worse problem than we expected.** The cores waited for it up to two thirds of their time, and the wait changed from one minute to the next. So it stands beside each run, summed over the cores.
It mostly fell as a benchmark went on, which favours the new build, since that ran second.

## 250,000 nodes on one machine

The target was no floor drop and no election without a fault, in three runs of each day. **`giant-day` meets it, and `giant-peak` does not.**

| | `giant-day` | `giant-peak` |
|---|---|---|
| Wait for the host, s | 53, 25, 8 | 54, 41, 0.4 |
| `floor_drops` | 0, 0, 0 | **401, 1,791**, 0 |
| Elections without a fault | none | none |
| `reuse` | **broke** in each, for 10.1, 10.6 and 18.6 s | held |
| `misplaced_pct` | 2.94, 2.39, 2.69 | 4.07, 4.15, 2.99 |
| `start_ms` p50 | 580, 420, 440 | 1,010, 970, 590 |
| `start_ms` p99 | 3,470, 3,230, 3,670 | 4,200, 3,970, 2,410 |
| Single notices, p50 in ms | 81, 65, 60 | 225, 205, 125 |
| Single notices, p99 in ms | 1,050, 951, 1,136 | 4,126, 2,699, 1,395 |
| The leader's peak, MiB | 746, 703, 717 | 757, 762, 736 |

Roots, managers and agents took 29 to 30 of the 32 cores. The drops were not traced. They came in the two runs that also waited for the host, and never on the day without faults.
The one earlier run of `giant-day` misplaced 2.57%, with a p99 of 2,010 ms for starts, so these show no gain over it. The script `full-machine` plays either day.

## Beside f1db4f7

A turn played `huge-peak` alone, and then the three days of 9,600 nodes at once. It took about 180 s, and the wait is known only for a whole turn. The third pair is the fairest.

| | f1db4f7 | 62e133a3 |
|---|---|---|
| Wait for the host, s | 1,389, 1,139, 230 | 1,484, 463, 143 |
| `huge-peak`: `misplaced_pct` | 4.11, 3.15 (`reuse` broke), 2.20 | 4.62, 2.42, 1.99 |
| `floor_drops` | 0, 0, 0 | **577**, 0, 0 |
| `start_ms` p99 | 3,010, 2,860, 2,350 | 3,300, 2,290, 1,700 |
| The lowering, ms | 479, 473, 194 | 398, 101, 76 |
| Single notices, p99 in ms | 1,051, 1,205, 329 | 1,280, 400, 262 |
| Cores of roots | 3.01, 2.97, 3.11 | 1.78, 2.18, 2.01 |
| Cores of managers | 5.60, 6.62, 8.31 | 6.00, 7.35, 6.60 |
| Cores of agents | 9.76, 10.81, 12.37 | 7.45, 8.62, 7.31 |
| The leader's peak, MiB | 1,054, 953, 969 | 433, 439, 427 |
| `halcyon-day`: `misplaced_pct` | 1.08 (an election), 1.16 (26 drops), 0.47 | 0.64, 0.54, 0.46 |
| Cores of managers | 1.77, 1.82, 1.77 | **2.23, 2.12, 2.12** |
| `inband-day`: `misplaced_pct` | 2.43, 2.33, 1.58 | 1.82, 1.79, 1.54 |
| `start_ms` p99 | 2,540, 1,980, 1,950 | 1,390, 1,180, 750 |
| `bmc-day`: `misplaced_pct` | 5.04, 5.50, 5.67 | **5.48, 5.90, 5.69** |
| `start_ms` p50 | 2,840, 1,800, 1,660 | **3,280, 2,710, 3,070** |
| `start_ms` p99 | 27,290, 15,160, 10,350 | 12,490, 10,310, 11,140 |
| `start_ms` max | 32,390, 19,350, 26,560 | 14,820, 12,340, 13,840 |

The clear gains are the CPU of roots and agents at 100,000 nodes, the leader's memory, and the slowest starts on slow devices. In the third pair, the days of 9,600 nodes misplace the same as before.
`bmc-day` is worse in every pair, and its median start is also slower than the 2,070 to 2,130 ms of 2ee07c1b, on other seeds.
The simulator [traced that](slow-devices.md#the-result) to a rule for idle nodes, which e334453a removed. Real processes have not played the day since. [`lone-manager`](swings.md) is worse than on f1db4f7 too.

## Half failures and the roots

These ran at 77a9f929, the two days at once, on the busiest host of all. The target was to be no worse than f1db4f7. The scores follow the waits, so they show neither that nor the opposite.
The new build's turns, and so its waits, also include the benchmarks.

| | f1db4f7 | 77a9f929 |
|---|---|---|
| Wait for the host, s | 812, 547, 73 | 736, 146, 233 |
| `hard/slow-leader`: `misplaced_pct` | 10.15 (`reuse` broke), 5.89, 1.63 | 9.44 (`reuse` broke), 1.89, 2.44 |
| `hard/distant-roots`: `misplaced_pct` | 9.22 (1 drop, an election), 6.65, 4.94 | 7.62, 5.18, 4.57 |
| `Commit`, ms | | 4.81, 4.49, 1.30 |
| `LargestScheduler`: the list; the burst, ms | | 1,033, 821, 453; 204, 334, 146 |
| `NodeList`, s. **The target was 0.6**, which earlier runs had met | | 1.76, 1.85, 1.42 |

`NodeList` ran with `-benchtime 1x`. On another machine, at a load of about 105, one iteration took 1.40 s, and the means of eight were 0.58, 1.37 and 1.05. So whether it has become slower is not known.

## Not measured again

- `campus-peak` on one machine left the manual. At 9f6459c0 it misplaced [4.96 and 4.22%, with 1,380 drops and none](campus-overload.md).
- The runs on separate machines are of d6123d9c. The cost of nodes with their own addresses, and of a lone agent and guard, is older than 62e133a3 too.
- There was no time for `huge-peak` on 12 cores, `crowd overload`, `hard/deaf-managers`, or the other days of 9,600 nodes.

## The days of 9,600 nodes again

Each build ran alternately with f1db4f7, with three or four days at a time on cores of their own. Every run on that machine is listed, and no lease ran out.
The cores waited at most 16 s for their host, except for 154 s in f1db4f7's very first turn. The manual now has the last column.

| `misplaced_pct` | f1db4f7, seeds 71301 to 71303 | 9d6865a1 | f1db4f7, seeds 71901 to 71903 | e3975e53 |
|---|---|---|---|---|
| `inband-day` | 1.87, 1.79, 1.87 | 1.89, 1.94, 1.82 | 1.82, 1.71, 1.72 | **1.83, 1.82, 1.78** |
| its `start_ms` p99 | 1,560, 1,880, 1,760 | 1,080, 1,150, 1,080 | 2,630, 2,270, 1,770 | **1,710, 2,160, 1,520** |
| `lone-manager` | 1.08, 0.74, 0.83 | 1.16, 1.06, 0.95 | 1.21, 1.00, 1.01 | **1.23, 1.38, 1.25** |
| `halcyon-day` | 0.60 | 0.57 | 0.56, 0.54, 0.56 | 0.61, 0.57, 0.58 |
| `bmc-day` | 5.09 | 5.20 | 5.06, 5.87, 5.67 | 5.21, 5.62, 5.40 |
| its `start_ms` p50 | 2,030 | 2,200 | 2,200, 1,420, 1,490 | **3,730, 2,730, 2,810** |
| `mixed-day`; the second pair ran side by side | 2.91 | 2.81 | 3.10 | 2.90 |

**Three targets are missed.** `inband-day` misplaces 1.03 times what f1db4f7 does, against a target of 0.97, and [its slow starts](keeping-reuse.md#where-inband-day-loses) take over a second.
`lone-manager` misplaces 1.20 times as much, as it did before: [the model's gains](swings.md#the-lone-manager-again) do not show.

**Four runs of e3975e53 broke `reuse`,** and none of the other builds' did. f1db4f7's `lone-manager` was worse in the second set too, so whether 9d6865a1 would have held there is not known.
On a busy machine, side by side on seed 71902, both broke it alike: 9d6865a1 misplaced 2.13, and 8fdb5e86 2.15. A pace that begins at waits of 25 ms broke it too, at 2.23.

| Run | The audit's words |
|---|---|
| `lone-manager`, all three | The machine's shortfall stays above 0.5% of the cap: from 40.75 s for 19.51 s, from 32.3 for 28.47, and from 32.15 for 28.59 |
| `bmc-day`, 71901 | Job j0387 is owed more than 16% of its nodes' ranges for 10 s of 20: from 44.4 s for 10.3 s |

Parallel jobs, on seed 71901 and one run each, kept every promise. Three of the seven lost 15 to 25% more work than in the simulator.

| `work_lost_pct` at e3975e53 | Real | Simulated |
|---|---|---|
| `lockstep-day` | 7.43 | 6.07 |
| `peers`; `turnover`, on `ideal` | 1.40; 4.14 | 1.33; 3.30 |
| `alone`; `ranked`, on `inband` | 2.49; 2.10 | 2.70; 1.92 |
| `giant`; `half-empty`, on `bmc` | 8.04; 7.72 | 6.99; 7.73 |

On another machine, at a load of about 165, `lockstep-day` lost 8.03 at 9d6865a1. At 9e254196 it lost 16.3 and broke `reuse`. Side by side on 14 s of that day, at a load of 200, both builds lost 10.5.

## The large days again

e3975e53 drew each day from seeds 77351 to 77353, which nothing was tuned on, and took turns with f1db4f7 on 32 cores of AMD EPYC. Each run had the machine to itself, and every run is listed.
A turn of e3975e53 played `huge-peak` and then `giant-peak`, in about 165 s. For lack of time, f1db4f7's played only `huge-peak`, in about 67 s. The wait is that of a whole turn.
All nine runs kept all five promises, with no floor drop and no election without a fault.

| | `huge-peak`, f1db4f7 | `huge-peak`, e3975e53 | `giant-peak`, e3975e53 |
|---|---|---|---|
| Wait for the host, s | 227, 109, 0.4 | 401, 41, 3 | the same turns |
| `misplaced_pct` | 2.38, 2.31, 1.96 | 2.05, 1.92, 1.89 | 4.01, 3.45, 3.36 |
| `start_ms` p50 | 420, 340, 300 | 270, 230, 230 | 820, 570, 590 |
| `start_ms` p99 | 2,620, 2,120, 2,850 | 2,350, 1,550, 2,400 | 3,680, 2,580, 3,180 |
| `start_ms` max | 5,680, 4,370, 6,300 | 6,120, 4,970, 4,590 | 5,910, 5,270, 5,300 |
| The lowering (`lower_ms`) | 148, 203, 126 | 64, 60, 58 | 586, 454, 220 |
| Until it is reported as enforced, ms | 1,127, 1,010, 981 | **1,430, 1,664, 1,740** | 3,268, 4,217, 2,688 |
| The same for the raise, ms | 691, 715, 558 | **1,538, 851, 792** | 2,872, 2,114, 1,939 |
| Single notices, p50 in ms | 35, 22, 12 | 21, 15, 14 | 191, 121, 148 |
| Single notices, p99 in ms | 265, 445, 204 | 202, 116, 148 | 4,711, 1,258, 2,424 |
| Cores of managers | 7.66, 7.96, 8.16 | 6.80, 6.15, 5.68 | 12.07, 12.65, 12.89 |
| Cores of agents | 11.68, 11.66, 11.26 | 7.75, 6.85, 6.35 | 14.26, 14.42, 14.68 |
| Cores of roots | 3.00, 3.09, 3.01 | 2.21, 2.01, 1.88 | 2.24, 2.23, 2.29 |
| The leader's peak, MiB | 908, 995, 1,003 | 450, 462, 433 | 755, 759, 738 |

The settings are under a lowered cap sooner than on f1db4f7, but **the operator is told so later, in every pair.** That was not traced.
`giant-peak` misplaces about what it did at 62e133a3, on other seeds. Its drops there were never traced either, so three runs without one do not show that their cause is gone.

## What the fixes since 0.4.0 cost

a3a62175 took turns with 536f375f on an otherwise idle machine of 32 cores, on seeds 88301 to 88303. The four days of 9,600 nodes ran together, and `huge-peak` alone.
The cores waited 11 s for their host in 536f375f's first turn, and under 2 s in the others. No lease ran out. `lone-manager` broke `reuse` in all six runs, and no other day broke a promise.

| | 536f375f | a3a62175 |
|---|---|---|
| `inband-day`, `misplaced_pct` | 1.58, 1.44, 1.75 | **1.75, 1.63, 1.99** |
| its `start_ms` p99 | 730, 810, 1,590 | **930, 900, 3,590** |
| `huge-peak`, `misplaced_pct` | 1.79, 1.84, 1.75 | **1.88, 2.04, 1.90** |
| its `start_ms` p99 | 2,170, 2,990, 2,400 | **2,670, 3,040, 2,690** |
| its `lower_ms` | 59, 61, 65 | 75, 63, 60 |
| its managers' cores | 5.46, 5.14, 5.50 | 5.26, 5.75, 5.48 |
| `bmc-day`, `misplaced_pct` | 5.51, 5.63, 5.53 | **5.59, 5.71, 5.65** |
| `halcyon-day` | 0.44, 0.41, 0.43 | 0.43, 0.49, 0.43 |
| `lone-manager` | 2.60, 1.62, 2.77 | 1.91, 2.31, 2.39 |

The rows in bold are worse in every pair. Room for parallel jobs is the likely cause, but it was not switched off to show that.

The simulator's drawn machines, on seeds 88201 to 88210, show the same. Of those 510 runs, none broke `reuse` at 536f375f, and two did at a3a62175.

| `ideal`; `inband`; `bmc` | 536f375f | a3a62175 |
|---|---|---|
| `work_lost_pct` | 2.38; 3.70; 7.24 | 2.35; 3.81; 7.30 |
| `misplaced_pct` | 0.71; 1.38; 3.49 | 0.71; 1.67; 3.67 |

## Beside the first whole version

0c4f84d2 took turns with 0.5.0 on `halcyon-day`, as `make_scenarios.py` draws it from seeds 90441 to 90443. Each had 16 of 32 cores, and [8671343](baseline.md) played the same file on the other 16 in every turn. Each build audited its own runs, and all twelve kept every promise and lease.
The cores waited 98, 99 and 7 s for the host in 0.5.0's turns, and 415, 4 and 12 s in the others. A turn lasted 305 s, and also gave [the figures of scale](large-days.md#the-aims-on-fresh-seeds).

| | 8671343, beside 0.5.0 | 0.5.0 | 8671343, beside 0c4f84d2 | 0c4f84d2 |
|---|---|---|---|---|
| `misplaced_pct` | 0.54, 0.53, 0.49 | 0.42, 0.42, 0.41 | 0.62, 0.49, 0.50 | 0.48, 0.42, 0.43 |
| `start_ms` p99 | 170, 200, 280 | 120, 140, 150 | 280, 180, 210 | **220, 190, 150** |
| `start_ms` max | 260, 290, 920 | 200, 440, 430 | 530, 440, 430 | **660, 600, 610** |
| `reuse_ms` max | 84, 85, 74 | 87, 66, 48 | 137, 55, 67 | 60, 50, 45 |
| Cores of roots | 1.69, 1.60, 1.64 | 1.50, 1.49, 1.37 | 1.55, 1.56, 1.60 | 1.59, 1.31, 1.35 |
| Cores of managers | 3.05, 2.88, 2.89 | 2.04, 2.00, 1.91 | 2.92, 2.69, 2.84 | 2.35, 1.84, 1.97 |
| Cores of agents | 5.58, 5.38, 5.28 | 3.85, 3.72, 3.68 | 5.46, 5.02, 5.18 | 4.03, 3.41, 3.63 |
| A root's peak, MiB | 83, 86, 87 | 110, 109, 108 | 84, 89, 87 | **115, 117, 117** |

On `ideal` devices the first version was already close to the floor. Since then the day misplaces about a sixth less, on about a quarter less CPU, and all of that was there in 0.5.0. The slowest starts have grown since 0.5.0.

## What left the manual

The manual now has only what was measured on this version. These rows were not measured again. `huge-peak`, and `giant-peak` on one machine, are above.

| | Measured | Runs | Benchmark or day, and version |
|---|---|---|---|
| A commit on five roots, ms | 1.3 to 2.3; the floor is 0.32 | 3 | `Commit`, 0.4.0 or earlier |
| `audit` of a heavy day of 100,000 nodes, s | 13.0 to 14.0 | 3 | `Dir`, with `BENCH_DAY=huge-day`, 0.4.0 or earlier |
| A manager's µs a second for a node that shares an address; an agent's | 57 to 68; 64 to 78. The floors are 8 and 28 | 3 | `huge-peak`, 0.4.0 |
| One node's agent; its guard, on plain files with two parts sampled every 100 ms | 0.25% and 0.5% of a core | 3 | 20 s on a busy host |
| `campus-peak` on 69 machines: `misplaced_pct`; `start_ms` p50 and p99; `lower_ms` | 1.35; 210 and 5,350; 61 | 1 | d6123d9c |
| Its single notices, p50 and p99 in ms; its cores of managers, agents and roots | 7 and 95; 17, 20 and 8.8 | 1 | |
| Kubernetes, 5,000 nodes and 20,000 pods: a start until the roots show it, p50 and p99 in ms | 11 to 22, and 56 to 398 | 3 | `Scale` in `cmd/wattlease-kube`, on a busy Xeon. A notice now waits 5 ms more |
| The connector's memory, MB; from its leader's death until a new pod is saved, s | 115 to 121; 10 to 12 | 3 | |
| An agent of 2,000 mock BMCs | 0.23 to 0.56 of a core, and at most 368 MB | 2 | `TestAHallOfBMCs` with `-bmcs 2000` |
| One reader of meters, at 2,000 readings a second | about 0.2 of a core | | Modbus and SNMP v2c |

## The days of 9,600 nodes with the trained estimator

A build that merged 1765bc01 and d953c929, the last candidates for slow devices and for `redfish`, took turns with 0.5.0 on `make_scenarios.py`'s seeds 90451 to 90453. Three days ran at a time, on 7 to 13 cores each. No lease ran out.
[A later entry](figures-0.7.md#what-left-the-manual) has most of the new build's runs. Afterwards **`inband` went back to its earlier weights,** and one guard changed. With those weights, on other seeds, `inband-day` had misplaced 1.74, 1.79 and 2.01, and `lockstep-day` had lost 6.29, 6.51 and 14.16 and broken `reuse` each time.

| | 0.5.0 | Now | Aim | |
|---|---|---|---|---|
| Wait for the host, s | 1,038, 888, 2 | 186, 180, 2 | | only the third pair is fair |
| `inband-day`, `misplaced_pct` | 2.06, 2.27, 1.80 | 1.76, 1.83, 1.63 | 1.35 | **missed** |
| Its `start_ms` p99 | 2,470, 4,570, 3,540 | 1,290, 1,120, 1,100 | 1,000 | **missed** |
| Its managers' cores | 2.01, 1.93, 1.61 | 2.17, 2.25, 1.87 | no more | **missed** |
| `bmc-day`, `misplaced_pct` | 5.74, 5.67, 5.58 | 5.31, 5.43, 5.31 | 4.8 | **missed** |
| Its `start_ms` p99 | 13,350, 17,010, 24,880 | 13,400, 11,970, 13,320 | 8,000 | **missed** |
| Its `changes_per_s` | 5,901, 5,592, 5,493 | 6,083, 5,569, 5,562 | no more | 1% more |
| `lockstep-day`, `work_lost_pct` | none | 5.89, 5.05, 6.24 | 5.5 | **missed** in two; `reuse` broke in all |
| The same on `gpu` | 15.53, 18.60, 17.89 | 12.15, 11.75, 12.96 | | |
| Its violations of `reuse` | 5, 11, 24 | 1, 1, 0 | 0 | **missed** |
| `site-day`, `misplaced_pct` | none, none, 4.55 | 4.68, 4.29, 4.32 | every promise | met |

I allowed a turn 240 s, which was too little: all three of 0.5.0's were stopped before `lockstep-day` was judged, and two before `site-day` was.

## Against the rivals on fresh seeds

[A later entry](figures-0.7.md#what-left-the-manual) has the runs, of `make_lockstep.py` and `make_shapes.py` on seeds from 93101, and of 15 machines that another model wrote.
`gpu` was played at 814675c7, `bmc` at 1765bc01, and `redfish` by the merged build above. `ideal` and `inband` were played at f7e26792, whose weights they keep, and on only seven or eight seeds for lack of CPU.

| Ratio to the best rival: `ideal`; `inband`; `bmc`; `gpu`; `redfish` | Now | Aim |
|---|---|---|
| Parallel jobs | 0.32; **0.49**; **0.99**; 0.69; **1.16** | 0.35; 0.48; 0.85; 0.75; 0.95 |
| Shapes | **0.36**; **0.53**; **0.93**; 0.70; **1.15** | 0.32; 0.50; 0.90; 0.80; 0.95 |
| Unseen jobs | **0.59**; **0.82**; **1.09**; 0.94; **1.19** | 0.55; 0.65; 1.0; 0.95; 0.95 |

Bold misses its aim. 0.5.0 had time for only ten or eleven of the unseen machines, so no aim was scaled. It scored 0.69, 0.96, 1.26 and 1.12 on them, and cannot play `redfish`.
At f7e26792, unseen jobs scored 1.08 on `bmc`, 0.92 on `gpu` and 1.27 on `redfish`. So the last weights gained nothing on them, and the last changes for `redfish` did.
