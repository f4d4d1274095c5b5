# Telling which jobs are in lockstep, and training for it

**Problem.** Balancing took a job's dips for waits, and its mark never expired. `halcyon-day` had gone from 0.28 to 0.44 misplaced. Yet on `ideal` devices it often missed
real waits. And true needs were the largest gain left: 3.19 to 1.67 of work lost on `ideal`, and 3.84 to 2.87 on `inband`.

Cells are `ideal` / `inband` / `bmc`, on seeds that were used for tuning. *Days* are three drawn ones of 1,280 nodes, where f1db4f7 misplaces 0.33 / 1.72 / 5.52,
and 0d94bbdc 0.40 / 1.71 / 5.33. The *rig* is [a faster player](even-raises.md).

## Detectors

| Design | Outcome |
|---|---|
| A sequential test of the pattern of waits, against each node's own recent peak | Still fooled by lookouts, by skew, and by a level that lies among the nodes' demands. With each fenced off it saw almost nothing on `bmc` |
| **The network gives the chance**, from a census of the job | About 0.85 for waiting jobs and 0.3 for others. Kept for quick and middling devices |
| The same on slow devices | Seldom sure. With a lower bar, a large noisy job passed for a waiting one and starved a small job (5bf326ec, reverted) |
| **A pattern that has lasted**, on slow devices | Kept (e5552a27). At first it expired as soon as right shares had hidden it, and the job went round in circles: 8.12 lost, against 7.81 |

A first dip can pass for lockstep. So the network's word only lifts wants to the median. Unequal shares and looser limits also take a lasting pattern, or the hint.
That took the rig's days from 0.283 to 0.259 on `ideal`, and cost 0.08 of work lost.

**Sizes.** While no node is held back, as in a dip, draws show each node's need directly. They replace each node's usual distance from the median, which waits polluted.
Nodes that spin at the barrier still show no lockstep. They are a quarter of the mixes, and cost about 0.8 of the mean on each device. With the hint their sizes are used.

## Training

| Networks | Days, simulated | Mixes on `ideal` and `inband`, rig |
|---|---|---|
| Those of 0b43656, widened for the census (da427eac) | 0.34 / 1.71 | 3.72 / 5.08 |
| From a seed, with half the weights (7dd7a814) | 0.41 / 1.75 / 5.37 | 2.66 / 3.67, simulated |
| The same, with half as many synchronous jobs | 0.40 / 1.82 | 2.51 / 3.85 |
| From a seed, at full size | 0.46 / 1.77 | |
| **The first, trained on for 3 rounds** (47dc2718) | 0.36 / 1.68 / 5.37 | 2.45 / 3.69 |
| The same for 6 rounds | 0.39 / 1.70 / 5.43 | 2.36 / 3.68 |

The last two rows' mixes are at bars of 0.4 and 0.5, and all the days at 0.7. The kept run was `train --from DIR --rounds 3 --exercises 700 --updates 1000 --rate 0.0005`, and 1dc46a2f went on from it.

**No network that was trained from a seed was good enough.** The longer one trains here, the better it fits and the worse it does on days: it hesitates at a large job's first dips,
which in the trainer's small jobs are often waits. Half the weights lost no more than all, so a smaller network is still open, once the trainer is mended.
Every retrained `slow` took a noisy job that is pinned by turns for a waiting one. One was kept at first (cc72eafb), and then lost as much on fresh seeds as before any of this: 8.38 against 8.32.
So `slow` is that of 0b43656 again. The retrained `middling` had the same fault with noise above 4%, which the trainer never drew for large jobs, and broke `reuse` until 1dc46a2f.

## Each mechanism, removed by itself

These are from the rig at d1021273: 12 mixes and one day a device. Differences under 0.15 in the mixes are chance.

| Without | Mixes | Day, `ideal` |
|---|---|---|
| (all in place) | 2.56 / 4.25 / 8.05 | 0.259 |
| Telling lockstep | 4.67 / 6.70 / 8.07 | 0.237 |
| Unequal shares | 3.94 / 5.24 / 8.07 | 0.236 |
| The job's median | 3.22 / 5.40 / 9.20 | 0.258 |
| Sizes | 3.01 / 4.22 / 8.26 | 0.236 |
| A higher quantile in lockstep. Deleted | 2.62 / 4.13 / 8.05 | 0.254 |
| New forecasts when a job's nodes all come free | 2.61 / 4.11 / 8.02; on another set 0.10 / 0.04 worse | 0.262 |
| Waiting for a pattern to last | 2.49 / 4.19 / 8.03 | 0.255; it now keeps sizes from unrelated nodes |
| A ceiling that one node's rise does not lift | 2.58 / 4.16 / 8.07 | 0.256; a small job starves without it |

`limitIfCalm` went too. The census's features were not removed one by one, since each takes a training.
The period, the gains, the depth of a wait and the leak were each varied widely, and none moved the mixes by more than 0.1.

## The result

These are simulated at e5552a27, on ten seeds from 57194. The mixes on `bmc` are from 76252, since the first ten had served to find its faults.

| | 0d94bbdc | Now | Must |
|---|---|---|---|
| Mixes, ratio | 0.58 / 0.73 / 1.28 | 0.51 / 0.71 / **1.18** | 0.7 / 0.8 / 1.15 |
| Those clearly worse than an equal split, of 180 | 15 | 7 | 9 |
| Shapes, ratio | | 0.42 / **0.61** / **1.13** | 0.45 / 0.6 / 1.1 |
| Those that broke `reuse`, of 330 | | **1** | none |
| `halcyon-day`, `mixed-day`, `bmc-day` | 0.44, 2.67, 5.10 at 1f675e7c | 0.31, 2.66, 5.03 | within a tenth of 0.28, 2.83, 4.83 |

On `bmc` the excess is in `giant`, `turnover` and `ranked`, at 1.39, 1.34 and 1.22. `lockstep-day` loses 7.52% of its work.
