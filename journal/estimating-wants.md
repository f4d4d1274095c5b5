# Estimating what a node wants

**Problem.** A throttled node shows only that it wants more. Jumping to the maximum wastes about 40 J each time the cause was noise; a small
probe loses about 35 J each time it was a real swing. A margin that covers the noise wastes its size all the time. And a sensor is on average
25 ms old. With transport at 5 ms, these were most of the loss.

All figures are `misplaced_pct` from `simulate score`. `h30` is a 30 s day at 9,600 nodes, and `dense` the same on two managers with 480 nodes to
a sensor phase. The others are `lab generate` workloads at 2,400 nodes. Seed 1 throughout.

## Let a job's first nodes speak for the rest

Sensors are refreshed at different times, and noise is each node's own, while a swing hits a whole job. So when more of a job's nodes move one way
than noise explains, the manager assumes that the rest will. It needs no knowledge of periods.

| `halcyon-day`, first version | |
|---|---|
| following rises and falls | 0.28 |
| rises only | 0.31 |
| falls only | 0.41 |

Two detectors were built.

| | phases (37fcee0) | noise (chosen) |
|---|---|---|
| Evidence | Infers each sensor's phase, and counts a node that was sampled and stayed silent against the swing | Compares the witnesses with the job's usual rate of reports |
| Scope | one enclave | all of a manager's |
| `h30` | 0.29 | 0.28 |
| `dense` | 0.63 | 0.52 |
| `swing` | 0.41 | 0.44 |
| `aperiodic` | 0.25 | 0.28 |
| Theta with MLPerf's power | 0.41 | 0.42 |

The second column also has probes fitted to each node's noise, so the difference is not the detector's alone. Phases win on small jobs, but they are
inferred from arrival times, which queues distort just when it matters. The second wins at scale and is shorter. We never found all of the 0.03
that it loses on `swing` and `aperiodic`.

Nodes with no announced job are grouped by whose draw last fell together (cb63549). With no announcements at all, `h30` went from 0.44 to 0.36. Grouping them by
when they started was rejected on paper: at time zero everything starts together. A bug later showed what that costs, when jobs started by one
list shared a key (4c1f477): 7% of a second's energy at each swing.

## Probes

| First probe, `h30` | |
|---|---|
| 5 times the node's mean small change | 0.32 |
| 3.5 times | 0.31 |
| 2.5 times | 0.30 |

It is now 2.3 times. The second probe is half the range. An idle node that becomes throttled goes straight to the maximum, which cut the start
of an unannounced job from 160 ms to about 100 ms at the 99th percentile.

At first "idle" meant the hardware's lowest setting, which holds only on Halcyon. With a lowest setting of 800 W and idle nodes at 1,200 W, `h30` lost 0.33; with idle
learned as the lowest draw that the manager has seen, 0.29.

**A loop that we made.** With smaller probes, `swing` rose from 0.46 to 0.53 and its grants from 42,000 to 61,000 a second. A large probe that overshot looked like a
fall, two of those made the manager cut the whole job, and the cut caused more probes. A fall is now measured from the last draw, not from the belief,
and "large" scales with the node's noise.

## Where the rest goes

Watts set above a node's next true sample, on `h30` at 0.31: first probes 0.06, falls not yet sampled 0.045, noise not yet sampled 0.03, margins after a
followed fall 0.02, followed rises that overshot 0.02, job starts at the maximum 0.02. No single cause is left that is worth a mechanism.
