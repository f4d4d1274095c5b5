# Should one trained policy replace the estimator?

Probably, but it is not ready. The product still has the estimator of 0.5.0. All figures here are simulated, with one run for each file.

## The problem

Every real driver declares a `settle` of 1 s, and on such devices the estimator barely beats a tuned poller, or loses to it. It is also three networks under 15 rules, and each fix for `reuse` has broken something else.

These are 0.5.0's losses, with their ratios to the best rival's in `simulate compare`. The files are small machines of synchronous jobs (24 a device) and of many shapes of demand (44), from seeds 75001 to 75004, which nothing was tuned on.

| | `ideal` | `inband` | `bmc` | `gpu` | `redfish` |
|---|---|---|---|---|---|
| Synchronous jobs, `work_lost_pct` | 1.82 (0.40) | 3.29 (0.57) | 6.88 (1.00) | 6.89 (0.86) | 16.22 (2.01) |
| Shapes, `misplaced_pct` | 1.01 (0.48) | 1.94 (0.72) | 3.95 (1.11) | 3.71 (0.92) | 6.36 (1.38) |
| Files of 68 that break a promise | 0 | 0 | 0 | 3 | 15 |
| Clearly worse than an equal split | 1 | 0 | 4 | 3 | not counted |
| `worn_nodes` | | | | | 15,887 of 17,408 |

On `redfish` an equal split loses 13.63 and 6.87.

## How much there is to gain

Cells are `ideal` / `inband` / `bmc`, on seeds from 52001. An oracle is told each node's true demand, and goes through the real sharing.

| | Work lost | Misplaced |
|---|---|---|
| Equal split | 14.68 | 6.50 |
| 1 s poller, tuned on each file | 5.11 / 6.22 / 7.16 | 2.21 / 2.90 / 3.84 |
| 0.5.0 | 2.35 / 4.42 / 7.22 | 1.11 / 2.03 / 4.44 |
| An oracle that is as late as the sensor | 1.10 / 2.09 / 7.14 | 1.67 / 1.93 / 3.91 |
| The same, holding its wants for 60 ms / 200 ms / 2 s | 1.30 / 2.74 / 5.61 | 1.18 / 1.75 / 4.03 |
| An oracle with foresight | 0.87 / 1.12 / 4.13 | 0.56 / 1.11 / 2.39 |

Oracles are not bounds, since they follow changes that are better ignored. Still, on `bmc` over half of the loss stays with foresight: it is settling, the protocol and the sharing. Much finer steps in the sharing gained only 0.23 of work on `inband`.

On other synchronous workloads on `bmc`, 0.5.0 loses 11.95 and a poller with one fixed tuning 9.89. Most of that gap comes from a job's enclaves getting unequal watts: 1.74 points against 0.09. The usual files hide it (0.19).

## Designs

| | Work lost | Misplaced | Files that break `reuse` |
|---|---|---|---|
| 0.5.0 | 2.35 / 4.42 / 7.22 | 1.11 / 2.03 / 4.44 | 0 of 276 |
| A fair share, given back every 12 s (`bmc`) | 13.29 | 8.67 | 23 of 92 |
| A censored quantile for each job (`bmc`) | 8.63 | 6.13 | 6 of 92 |
| Trained on the scores, with no rule | 2.03 / 3.10 / 6.49 | 1.16 / 1.81 / 3.47 | 4 of 276 |
| The same with one rule: the prototype | 2.03 / 3.19 / 6.57 | 1.16 / 1.71 / 3.48 | 1 of 276 |

The two designs made by hand had little tuning. We guessed that a timer would keep `reuse` by construction, but what it gives back is owed to others.

The prototype has one small network for a node and one for a job, in about 830 lines. Its trainer plays a small model of the devices and the sharing, and follows the scores' gradient back through it. Its rule gives a node at its floor a margin now and then, or an unannounced job would stay there.
It was not shipped because:

- It fails 23 of 200 simulator seeds, against 4, and breaks the older rule of `reuse` 14 times in the sharing scripts' scenarios, against 8.
- It writes 30 to 55% more on `bmc`, and the poller still wins whole synchronous days there (11.09 against 12.56).
- Without its rule, it only matched 0.5.0 on `lab generate` workloads, which its training does not imitate.

## Other signals

Cells are `inband` / `bmc`, on seeds 9301 to 9306. No hardware was measured, and the counters' errors are assumptions.

| | Work lost | Misplaced | Breaks of `reuse` in 102 |
|---|---|---|---|
| The estimator alone | 3.49 / 6.68 | 2.00 / 4.19 | 0 / 0 |
| With a throttle flag | 3.79 / 6.89 | 1.95 / 4.44 | 3 / 1 |
| Equalising time throttled | 3.86 / 7.14 | not run | |
| Equalising clock speeds | 3.00 / 6.22 | 2.01 / 4.18 | 0 / 0 |
| That, with 5% of the counters stuck on | 4.13 / 7.27 | | |
| That, with clocks that are up to 2% wrong | 3.95 / 7.15 | | |
| A 106-line estimator on a throttle counter | 6.41 / 9.04 | 3.12 / 5.12 | 42 / 13 |
| That, with clock speeds too | 4.46 / 7.69 | 2.66 / 4.75 | 28 / 4 |

So counters of throttled time gain nothing. Clock speeds gain half a point, and lose as much when a few mislead. In a static model, sharing by each job's known speed gained 0.1 to 19% of all work, and slowed the worst job by 5 to 16%.

## Budgets of writes

The rivals get the budget on easy terms. They may spend two writes before earning them, know when the run ends, and are tuned on the smallest change that is worth a write.

The managers do not keep to the budget. One design was tried, "Serve devices with a budget of writes in rounds" (d66b838e). It holds every need for 60/N seconds by the leader's clock, and raises a node once in a round, and whole.

| `redfish`, seeds 75001 to 75004 | Work lost | Misplaced | Changes a second | `worn_nodes` | Broken, of 68 |
|---|---|---|---|---|---|
| 0.5.0's estimator | 16.22 | 6.36 | 70 | 15,887 | 15 |
| Rounds, with the retrained policy below | 19.84 | 7.13 | 21 | 3,866 | 21 |

Rounds were not measured alone on working devices. A first trial showed no wear at all, but only because [agents dropped every cut](bugs/leases/untimed-device-drops-cuts.md).

## Broader training

The prototype is "Replace the estimator with a policy trained on the scores" (b96afacf). In "Train the policy with faults, more kinds of job, gpu and redfish" (f2303c77), its slow weights were trained for 2,200 to 5,000 more steps, as three classes.
That training added outages, takeovers, changes of the cap, circuits, five kinds of demand, the one rule, dearer writes, and one pooled want for a job's enclaves. Cells are `bmc` / `gpu`, on seeds 75001 to 75004.

| | Work lost | Misplaced | Changes a second, shapes | Broken, of 68 | Failed seeds, 5000 to 5199 |
|---|---|---|---|---|---|
| Best rival | 6.87 / 7.99 | 3.55 / 4.03 | | | |
| 0.5.0's estimator | 6.88 / 6.89 | 3.95 / 3.71 | 142 / 225 | 0 / 3 | 4 |
| The prototype | 6.29 / 7.09 | 3.25 / 3.22 | 182 / 373 | 1 / 1 | 19 |
| Retrained | 6.31 / 7.32 | 3.58 / 3.60 | 194 / 338 | 5 / 2 | 18 |

**Retraining made the scores worse.** Its changes were not measured one by one. A likely cause is that the trainer pools a job's wants and the product does not yet.

## What to try next

Revert "Revert the trained policy and the rounds" (72b0e7ec) to get all three commits back. Then:

1. Pool a job's wants as `gather` in the trainer does. Each manager sends its part's size and mean want every 100 ms, as it sends paces. The root returns the mean and the highest, and outputs 10 and 11 of the job's network say how far to follow them. Halls need the same through the site.
2. Add a test that holds the trainer's steps to the product's. Check that `tools/trainer/train` gives the same weights twice, extend it to the two quick classes, and make the trainer readable.
3. Train with each addition alone, to find which one hurt.
4. Train on machines of 4 to 10 nodes, and on mixed and odd devices, such as a 1 s window read every 20 ms. The failing seeds that were read have such sizes, and the trainer has one device a machine.
5. On `redfish`, find which cuts come twice in a round, and let a node with an unspent write answer a job's start at once.
6. Give the level a dead band on slow devices, so that the sharing counts what a move costs.
7. Draw `gpu` and `redfish` in the simulator's seeds. No seed has a device without a timer, so their faults are untested.
8. Judge on ten new seeds, and on workloads whose author has not seen the trainer.
