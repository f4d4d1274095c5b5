# What does this version score, beside 0.6.0?

**Problem.** The manual's figures came from several earlier builds, some with trial weights or earlier rules for `redfish`. Rivals had not been run on `redfish`, and most comparisons were with 0.5.0.

**Result.** Parallel jobs on `redfish` lose less work than under 0.6.0, and days of 9,600 nodes break `reuse` less often. The other devices score about the same, or up to 2% worse.
**`giant-day` has become much worse,** and the metered campus breaks `reuse` more often. Nothing was tuned on these seeds, and every run is listed. No promise but `reuse` broke, and no node wore.

Real processes ran on a virtual machine with 32 cores of AMD EPYC, as root. 0.6.0 (7d1bbada) and the new build took turns on the same files, with 0.6.0 first. Each audited its own runs, with the same auditor.

## 250,000 nodes on one machine

e45018c2 played seeds 531711 and 531712, one day at a time. 0.6.0 also played 531713, and then the machine's time ran out. The wait is summed over the cores and over a whole turn, and the first turns include the metered campuses.

| | 0.6.0 | e45018c2 |
|---|---|---|
| Wait for the host, s | 1,400, 18, 109 | 63, 17 |
| `giant-day`: `floor_drops` | 0, 0, 0 | **9,704, 24,349** |
| Breaks of `reuse` | 0, 0, 21 | **140, 114** |
| `misplaced_pct` | 1.67, 2.18, 3.93 | **3.87, 3.47** |
| `start_ms` p50 | 360, 380, 1,360 | **1,910, 940** |
| `start_ms` p99 | 2,440, 2,330, 5,430 | **8,040, 6,700** |
| Cores of managers | 13.4, 13.6, 13.2 | **15.8, 15.9** |
| Cores of agents | 12.9, 13.3, 13.4 | 12.6, 12.7 |
| Cores of roots | 2.4, 2.5, 2.3 | 2.0, 2.0 |
| Seconds to play and audit | 94, 92, 96 | 128, 130 |
| `campus-peak`: `floor_drops` | 0, 461, 1,970 | **47**, 0 |
| Breaks of `reuse` | 0, 0, 0 | 0, 0 |
| `misplaced_pct` | 4.53, 3.82, 4.01 | 4.20, 3.58 |
| `start_ms` p99 | 8,750, 8,700, 8,690 | 8,300, **9,660** |
| The slowest lowering, ms | 602, 500, 440 | 527, 495 |

`giant-day` has no fault, so its drops are a bug. The host does not explain them: the second pair waited alike. The machine as a whole was short of watts for nearly all of the day's 45 s.
The cause was not traced. Managers take a sixth more CPU on a machine that was already full, and since 0.6.0 they raise their priority and [take over differently](quick-takeovers.md) on busy cores. [Later runs](haste-on-a-full-machine.md) with less of that priority settled nothing.
The script `full-machine` plays the day, with `LARGE=1 SEED=531712`.

## 9,600 nodes

a68e16d1 played seeds 531701 to 531703. Three days ran at a time, on 8 to 12 cores each, and `metered-day` beside them on 2. No lease ran out.
The cores waited 5, 3 and 3 s for their host in 0.6.0's turns, and 3, 3 and 20 s in the others. Bold is worse in every pair.

| | 0.6.0 | a68e16d1 |
|---|---|---|
| `lockstep-day` on `gpu`: `work_lost_pct` | 12.70, 11.58, 11.01 | 12.61, 11.10, 10.69 |
| `misplaced_pct` | 5.51, 5.00, 4.93 | 5.22, 5.05, 4.78 |
| Breaks of `reuse` | 0, 2, 0 | 0, 0, 0 |
| `start_ms` p99 | 10,080, 9,680, 9,490 | 7,680, 8,050, 7,740 |
| On `redfish`: `work_lost_pct` | 33.74, 25.58, 25.33 | 23.61, 22.04, 21.92 |
| `misplaced_pct` | 10.13, 8.36, 8.24 | 8.63, 8.36, 8.29 |
| Breaks of `reuse` | 13, 1, 4 | 0, 2, 3 |
| `start_ms` p99 | 42,460, 38,140, 38,160 | **44,070, 44,580, 50,840** |
| On `inband`: `work_lost_pct` | 5.77, 4.85, 5.25 | **5.94, 4.94, 5.51** |
| `misplaced_pct` | 2.31, 2.07, 2.17 | 2.29, 2.14, 2.18 |
| Breaks of `reuse` | 2, 4, 1 | 0, 0, 0 |
| `start_ms` p99 | 1,960, 1,970, 1,770 | **2,620, 3,450, 2,580** |
| `bmc-day`: `misplaced_pct` | 4.89, 5.02, 5.97 | **4.91, 5.07, 6.00** |
| `start_ms` p99 | 13,320, 13,570, 13,330 | 8,670, 9,860, 10,850 |
| Cores of managers | 1.19, 1.23, 1.24 | **1.27, 1.30, 1.40** |
| `inband-day`: `misplaced_pct` | 1.62, 1.73, 1.80 | 1.61, 1.72, 1.89 |
| `start_ms` p99 | 1,200, 1,210, 1,240 | 1,290, 1,060, 1,720 |
| `site-day`: `misplaced_pct` | 4.26, 4.21, 4.19 | 4.26, 4.21, 4.25 |
| `start_ms` p99 | 7,720, 8,100, 7,980 | 7,770, 8,050, 8,000 |
| `halcyon-day`: `misplaced_pct` | 0.52, 0.51, 0.53 | **0.53, 0.52, 0.58** |
| `start_ms` p99 | 280, 270, 230 | 260, 220, 320 |
| `lone-manager`: `misplaced_pct` | 0.61, 0.56, 0.59 | 0.66, 0.56, 0.65 |
| `start_ms` p99 | 250, 360, 240 | 400, 270, 300 |

The days with no row for `reuse` kept it in all six runs.

## Behind a meter

`make_scenarios.py` drew these, since `lab generate` has no such day. `metered-day` ran as above. The three campuses, of seeds 531721 to 531723, ran side by side on 10 cores each, at e45018c2. No lease ran out.

| | 0.6.0 | Now |
|---|---|---|
| `metered-day`: `work_lost_pct` | 22.12, 20.65, 20.74 | 22.08, 19.96, 20.76 |
| `misplaced_pct` | 11.53, 11.03, 11.38 | **11.62, 11.33, 11.59** |
| Breaks of `reuse` | 0, 0, 0 | 0, 0, 0 |
| `margin_pct` | 6.38, 5.58, 5.95 | 6.30, 5.64, 5.97 |
| `feed_use_pct` | 91.89, 92.71, 92.37 | 91.98, 92.90, 92.51 |
| `metered-campus`: `work_lost_pct` | 20.05, 18.02, 24.23 | 20.13, 18.42, 21.82 |
| `misplaced_pct` | 9.61, 8.60, 11.26 | 9.82, 8.90, 11.09 |
| Breaks of `reuse` | 3, 3, 8 | **4, 7, 9** |
| `margin_pct` | 5.06, 3.98, 4.86 | 5.06, 3.98, 4.86 |
| `feed_use_pct` | 94.01, 94.48, 93.12 | 94.02, 94.49, 93.64 |

We kept the first six breaks of each campus. All 16 of the new build's were of jobs on `redfish`, and they lasted 10 to 47 s. Rivals were not run on these days. The meter's reader has changed since these runs.

## Against the rivals

`simulate compare` played `make_lockstep.py` and `make_shapes.py` on seeds 641001 to 641010, and [the generator below](#the-unseen-jobs) on 641001 to 641030. 3079cfeb and de16b666 each played all 1,000 files, with the same scores.
[The manual](../docs/performance.md#against-other-controllers) has the rivals. Cells give 0.6.0's figure, and then this version's.

| | Parallel jobs, work lost | Shapes, misplaced | Unseen jobs, work lost |
|---|---|---|---|
| `gpu` | 5.98, **6.01** | 2.83, **2.87** | 5.43, **5.53** |
| `redfish` | 10.94, 10.16 | 5.32, **5.39** | 16.97, 14.75 |
| `bmc` | 6.98, **7.03** | 3.33, **3.40** | 6.82, **6.97** |
| `inband` | 3.46, **3.49** | 1.53, **1.55** | 3.15, **3.20** |
| `ideal` | 2.25, 2.24 | 0.93, **0.94** | 2.10, 2.10 |
| `redfish`: files that broke `reuse` | 0, 0 | 24, 19 | 5, 2 |
| `redfish`: files on which an equal split was clearly better | 6, **8** | 9, **15** | 10, 8 |

0.6.0 also broke `reuse` on one unseen machine on `bmc`. On `redfish`, with ten files of each kind:

- Three shapes misplace much more: `noisy` went from 2.60 to 3.40, `wander` from 4.80 to 5.78, and `drift` from 4.75 to 5.51. `arrays` went from 4.76 to 4.05, and `idle` from 4.58 to 4.02.
- An equal split wins on the mix `turnover`, by 14.42 to 17.49, and on the shape `loners`, by 5.26 to 6.04. On the mix `alone` it wins by 5.04 to 5.31, where 0.6.0 lost 5.01.

### The unseen jobs

The earlier unseen machines were not kept, so a model wrote this generator, before any of its files was played. It had read parts of this journal and of the two public generators, but not the trainer or the rules.
Its machines flatter wattlease beside the earlier ones: an equal split loses 17.9 on them, and lost 10.4 to 10.7 on those. 0.6.0 also scores well on them, so the better ratios are no gain of this version.
It takes seeds as arguments, and writes into the current directory.

```python
import json, math, random, sys

NODES, SECONDS = 256, 120

def ms(s): return f"{round(s * 100) * 10}ms"

def phases(r, high, work, low, rest):
    steps, t = [], 0
    while t < SECONDS:
        steps.append((t, high * r.uniform(0.97, 1.03))); t += work * r.uniform(0.7, 1.3)
        steps.append((t, low * r.uniform(0.95, 1.05))); t += rest * r.uniform(0.7, 1.3)
    return steps

def application(r):
    u, high = r.uniform, r.uniform(2500, 3000)
    return r.choice([
        lambda: [(0, high)],                                            # molecular dynamics
        lambda: [(0, u(1800, 2300))],                                   # bound by memory
        lambda: [(0, 1400), (u(3, 12), high)],                          # reads its input first
        lambda: phases(r, high, u(20, 50), u(1350, 1700), u(3, 10)),    # writes its output
        lambda: phases(r, high, u(3, 9), u(1900, 2400), u(2, 6)),       # assembles and solves
        lambda: phases(r, high, u(0.8, 3), u(1600, 2200), u(0.2, 0.6)), # trains
        lambda: [(8 * k, high - 70 * k) for k in range(15)],            # factors a matrix
        lambda: [(15 * k, high - 130 * (7 - k)) for k in range(8)],     # refines its mesh
    ])()

def machine(seed):
    r, jobs, free, t = random.Random(f"unseen/{seed}"), [], [0.0] * NODES, 0
    while True:  # first come, first served, on the lowest free nodes
        size = r.choice([4, 8, 8, 16, 16, 24, 32, 48, 64, 128])
        t = max(t, sorted(free)[size - 1])
        if t > SECONDS - 10: break
        nodes = [n for n in range(NODES) if free[n] <= t][:size]
        end = min(SECONDS, t + math.exp(r.uniform(math.log(25), math.log(300))))
        for n in nodes: free[n] = end + r.uniform(0.5, 3)
        jobs.append({"id": f"j{len(jobs)}", "nodes": "n[" + ",".join(f"{n + 1:04d}" for n in nodes) + "]", "start": ms(t), "end": ms(end),
                     "power": [[ms(at), round(w)] for at, w in application(r) if at < SECONDS], "priority": r.choice(["high", "low"] + ["normal"] * 6),
                     "spread": r.choice([0.01, 0.03, 0.06]), "noise": r.choice([0.005, 0.01, 0.03]), "curve": r.choice([1, 0.7, 0.5]),
                     "sync": ms(math.exp(r.uniform(math.log(0.06), math.log(4)))), "wait": r.choice([1500, 1900, 2300, 3100])})
    return jobs, NODES * r.randrange(1950, 2300)

for seed in map(int, sys.argv[1:]):
    jobs, cap = machine(seed)
    for device in "ideal", "inband", "bmc", "gpu", "redfish":
        name = f"unseen-{device}-{seed}"
        json.dump({"name": name, "duration": f"{SECONDS}s", "jobs": jobs, "machine":
                   {"nodes": NODES, "cap": cap, "enclave_size": 64, "roots": 3, "managers": 2, "device": device}}, open(name + ".yaml", "w"))
```

## Not measured again

The runs on separate machines, and the manual's waits and costs. Since `giant-day` has become worse on one machine, the former may have too.

## What left the manual

These are of [several](real-figures.md#against-the-rivals-on-fresh-seeds) earlier [builds](plain-rules-for-writes.md#the-result), on other seeds. The unseen machines on `redfish` are another set than those on the other devices.

| `work_lost_pct` of parallel jobs | Machines | wattlease | Best rival | Equal split | Ratio | Worse | Broke |
|---|---|---|---|---|---|---|---|
| `gpu` | 60 | **5.80** | 8.43 | 14.71 | 0.69 | 2 | 0 |
| `redfish` | 18 | 8.58 | not run | 13.67 | | 3 | 0 |
| `bmc` | 60 | **6.83** | 6.93 | 14.71 | 0.99 | 2 | 1 |
| `inband` | 48 | **2.80** | 5.75 | 14.56 | 0.49 | 0 | 0 |
| `ideal` | 48 | **1.44** | 4.49 | 14.56 | 0.32 | 0 | 0 |

| `misplaced_pct` of jobs whose nodes do not wait | Machines | wattlease | Best rival | Equal split | Ratio | Worse | Broke |
|---|---|---|---|---|---|---|---|
| `gpu` | 110 | **2.74** | 3.94 | 6.35 | 0.70 | 1 | 0 |
| `redfish` | 33 | 6.45 | not run | **6.29** | | 12 | 8 |
| `bmc` | 110 | **3.20** | 3.45 | 6.35 | 0.93 | 3 | 0 |
| `inband` | 88 | **1.38** | 2.61 | 6.56 | 0.53 | 1 | 0 |
| `ideal` | 77 | **0.72** | 1.99 | 6.40 | 0.36 | 0 | 0 |

| `work_lost_pct` of unseen jobs | Machines | wattlease | Best rival | Equal split | Ratio | Worse | Broke |
|---|---|---|---|---|---|---|---|
| `gpu` | 15 | **8.10** | 8.60 | 10.40 | 0.94 | 1 | 0 |
| `redfish` | 90 | 10.70 | not run | **10.66** | | 23 | 16 |
| `bmc` | 15 | 9.67 | **8.83** | 10.40 | 1.09 | 2 | 0 |
| `inband` | 15 | **5.70** | 6.94 | 10.40 | 0.82 | 1 | 0 |
| `ideal` | 15 | **3.96** | 6.71 | 10.40 | 0.59 | 1 | 0 |

The days of 9,600 nodes came from [three builds](real-figures.md#the-days-of-9600-nodes-with-the-trained-estimator). `inband-day` and `site-day` had trial weights, and `redfish` the trained planner.

| | `misplaced_pct` | `work_lost_pct` | Runs that broke `reuse` | `start_ms` p50; p99 | Cores of managers; agents; roots |
|---|---|---|---|---|---|
| `lockstep-day` on `gpu` | 5.28, 5.87, 4.85 | 12.15, 11.75, 12.96 | **2** | 2,370–2,530; 10,080–11,560 | 1.4–1.8; 2.2–2.9; 0.9–1.0 |
| `lockstep-day` on `redfish` | 8.32, 8.88, 8.25 | 27.19, 27.66, 29.35 | **3** | 4,430–4,900; 40,160–43,430 | 1.0–1.1; 0.9; 0.9 |
| `bmc-day`, [beside 0.6.0](overdue-raises.md#on-fresh-seeds) | 5.43, 5.33, 5.22 | | 0 | 2,910–3,070; 9,820–15,650 | 1.1–1.2; 1.8–2.1; 0.7–0.9 |
| `lockstep-day`, on `inband`, [beside 0.6.0](where-the-time-goes.md#the-days-scores) | 2.15, 2.06, 2.58 | 5.93, 5.92, 5.59 | 0 | 270–290; 1,900–2,590 | 2.4–2.5; 4.7–5.0; 1.2 |
| `inband-day` | 1.76, 1.83, 1.63 | | 0 | 270–330; 1,100–1,290 | 1.9–2.3; 4.2–5.0; 1.1–1.3 |
| `site-day`, on `inband` in halls | 4.68, 4.29, 4.32 | | 0 | 320–360; 8,310–8,580 | 1.8–2.0; 4.1–4.6; 2.2–2.3 |
| `halcyon-day`, on `ideal` | 0.48, 0.42, 0.43 | | 0 | 30–40; 150–220 | 1.8–2.4; 3.4–4.0; 1.3–1.6 |
| `lone-manager`, on `ideal` | 0.46, 0.44, 0.42 | | 0 | 30; 170–300 | 1.2–1.4; 3.4–3.8; 1.2–1.4 |

`metered-campus` lost 20.6% of its work and misplaced 10.6%, as means of [twelve seeds](metered-campus.md#on-idle-cores-beside-060). The `giant-day` below is of [175f8499](large-days.md#the-aims-on-fresh-seeds).

| | `misplaced_pct` | `floor_drops` | `start_ms` p99 | Seconds to join | Cores of managers; agents; roots | A root's peak, MiB |
|---|---|---|---|---|---|---|
| `giant-day` | 1.68, 1.70, 1.63 | 0 | 2,030–2,370 | 14–16 | 13; 13; 2.6 | 826–867 |
| `campus-peak`, [beside 0.6.0](where-the-time-goes.md#the-days-scores) | 5.08, 3.73, 3.79 | **2,673**, 0, 0 | 5,240–6,920 | 13–16 | 12; 13; 6.2 | |
