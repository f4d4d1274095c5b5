# Where does the trained policy still lose, and what mends that?

Mostly in what it is told, and hardly at all in the size of its networks. Two wrong inputs and a missing kind of lesson explained the cases in which it did worse than 0.5.0.
Wider networks, a side loss and evolution strategies gained nothing. [trained-policy](trained-policy.md) has the design.

Unless a section says otherwise, figures are from the trainer's model, on `make_lockstep.py` and `make_shapes.py` files of seeds 101 to 124. Two courses of one design differ by about 1%.

## What oracles show

Each row gives the policy one true fact, with no new training. Cells are `work_lost_pct`.

| | `bmc` | `gpu` | `inband` |
|---|---|---|---|
| The policy | 6.47 | 5.92 | 2.61 |
| With no tilt of a job's shares | 7.09 | | |
| With each node's true need, where waits show in the draw | 5.55 | 4.95 | 2.00 |
| With each sensor's true gain | 6.08 | 5.23 | 2.58 |
| With the gain as one pinned reading would show it | 6.29 | 5.53 | 2.61 |
| With a new job's true demand | 6.24 | | |
| With no watts kept on idle nodes | 7.03 | | |

So the largest part that can be learned is which nodes of a job need more, and on slow devices half of that is the sensors' bias.
A node that waits at barriers is never pinned through a whole reading, so its gain is never learned, and an error of 1% in the gain hides its waits. Its tilt stayed 2% wrong, against 0.7% with the gain known.
A third of all that `bmc` loses is in the files where jobs turn over. A new job waits 2 s for others' cuts whatever the policy does.

## What each change gains alone

| Change | Gain | Cost |
|---|---|---|
| [The input that says that devices are quick](bugs/sharing/quick-flag-unset.md) | Six files of fast swings on `inband` misplace 8.0%, not 11.7%, in the product. `reuse-on-poorest-sensor` is right | |
| [A cut counts as obeyed](bugs/sharing/early-obeyers-sink.md) on any node | Both known seeds pass with the old weights | Two tests on slow devices failed until the weights were trained again |
| A new agent learns the gain from its first readings, if it finds the device long at its floor | With the row above, in the product, on 12 files a device: 6.11 to 5.74 on `bmc`, and 6.51 to 5.70 on `gpu` | It helps only the first jobs after a start, and only on nodes that draw their floors. A machine that has run for a while has mostly learned its gains anyway |
| Lessons of small parallel jobs in crumbs, and a penalty from 65% of a job's allowance, not 80% | Hard parallel lessons on `bmc` that break `reuse`: 2.5%, not 10.8% | |
| A price on each job's start | The mean start on `bmc` lessons takes 1.85 s, not 2.13, and on `inband` 0.33 s, not 0.40 | Streams of light jobs misplace a fifth more. The price was then made to grow with the square of the wait |
| A dead band that shrinks far down a wide range, and more such lessons | `wide-nodes-give-watts-back-late` is right. The band had been 39 W, and the promise allows 47 | |
| A dead band twice as wide on `gpu` | 9 to 14% fewer writes | None that shows. On `bmc` it left the hard cases below too little slack, and was taken back |
| Steps of 1/100 in the shares on `gpu`, not 1/36 | 5.28 against 5.58 in the product, on 18 files. It had gained nothing while the gains were unknown | 16% more writes |
| Lessons of small rises and of brief dips on `bmc`, with debts priced sooner | Five hard scenarios on 12 seeds each break `reuse` 0 times, against 8 with the old weights and the new gauge. A job that checkpoints loses 2.7, not 3.6 | Starts are as slow as before |
| Summaries of each node's past, as inputs | Nothing on all lessons after 1,200 steps. On crumbs alone 5% less work lost, and on fast swings alone 10% fewer writes | 16 more inputs to each network |
| The echo, which foretells a cycle of any shape | On `bmc` files 6.25 against 6.39, and 3.51 against 3.59 misplaced. Nothing on the lessons, whose cycles are less exact | 90 lines. It is off on quick devices, where it gained 1% |

**`lockstep-day` breaks `reuse` in the simulator too,** so stalls were a wrong guess. All five jobs had 11 to 33 nodes, in crumbs of one to eight, and met at barriers every 60 or 110 ms.
Each crumb took its waits for noise, and left its slowest node pinned half the time. The lessons had at most four enclaves, and few such jobs.

## What failed

The first three are in "Try summaries of the past, an echo, wider networks and a supervised side loss". The loss is that of all `bmc` lessons together.

| Trial | Result |
|---|---|
| 96 units in a layer, not 48 | 4.70 against 4.74 after 500 steps, and 4.66 against 4.62 without the echo after 1,000 |
| A side loss, for telling the hidden peak demand and whether a job waits | 4.87 against 4.74 |
| A rate of 0.003, not 0.001 | 4.94 against 4.74. The gradient's noise is the limit |
| Evolution strategies | Not built. Moving each of the 30 outputs' biases up and down found none that gained over 0.5%, so the gradient does not mislead there |
| Training on fast swings alone | 5.15 against 5.47, but the product's loss was the wrong input. In the trainer the policy was already within 4% of holding every peak |
| Finer dead bands for the tilts | 1% less work lost, for 5% more writes |
| Training the `quick` class again | 2 to 3% less loss, but a job that does not wait got shares up to 4% apart, against 1% with the old weights, on 8 seeds. Four times the price on tilts made it 8%. The cause was not found, so `ideal` devices keep their weights |
| A course from a plain poller | 5.39 after 1,000 steps, against 4.9. It was stopped for want of processors, so `start/` stays |

One course was spoiled by a mistake in the model. Nodes that idle above their floors drew that before the start, so the early readings taught too high a gain.
The old weights then scored 5.44, not 4.98, and training answered with wants that swung on idle nodes. Checking the old weights on new lessons first would have shown it.

## Scores

These are the product's, simulated once a file, on ten seeds from 75001 that nothing was tuned on. Each is the mean loss, with its ratio to the best rival's.
"Now" includes the sharing's band for slow enclaves, which came at the same time and saves most of the writes. The targets are not scaled, since 0.5.0 was not run on all ten.

| | Before | Now | Target |
|---|---|---|---|
| Synchronous jobs, `gpu` | 6.19 (0.76) | 5.59 (0.68) | 0.75 |
| Synchronous jobs, `bmc` | 6.49 (0.93) | 6.57 (0.94) | 0.85 |
| Synchronous jobs, `inband` | not run | 2.78 (0.48) | 0.48 |
| Synchronous jobs, `ideal` | not run | 1.57 (0.35) | 0.35 |
| Shapes, `ideal` | not run | 0.86 (0.43) | 0.32 |
| Shapes, `gpu` | not run | 2.78 (0.71) | 0.80 |
| Shapes, `bmc` | 3.27 (0.95) | 3.24 (0.94) | 0.90 |
| Shapes, `inband` | 0.74 on the first four seeds | 1.56 (0.60) | 0.50 |
| Changes a second on `bmc`: synchronous jobs; shapes | 150; 173 | 92; 109 | |

**`bmc` gained nothing in the end.** What the gains' calibration won went to the slack that the hard cases needed, and one file of its 170 breaks `reuse`, where none did (`turnover-bmc-75010`).
Fast swings on `inband` misplace 6.2%, against 7.0% under an equal split and 5.4% under the best rival.

The held-out jobs, scored a second time, have not moved: 0.60 / 0.75 / 1.01 / 0.88 on `ideal` / `inband` / `bmc` / `gpu`, against 0.60 / 0.74 / 1.03 / 0.87. So the gain on `gpu` does not show there.

The public days were simulated once at 9,600 nodes. None was run on real processes, which lose more.

| | Before | Now | Target |
|---|---|---|---|
| `inband-day`: misplaced; `start_ms` at p50 and p99 | 1.55; 410 and 1,650 | 1.57; 290 and 1,240 | 1.35; p99 under 1,000 |
| `bmc-day`: misplaced; `start_ms` at p99; changes a second | 4.95; 13,310; 6,950 | 4.87; 11,530; 5,091 | 4.8; 8,000; no more than 0.5.0's 5,100 |
| `lockstep-day`: work lost; jobs that break `reuse` | 5.46; 5 | 5.47; 2 | 5.5; 0 |

Of 150 seeds from 480000000000, which have real nodes' guards, 6 still break `reuse`, against about 5 before. The two that were traced pass; these six (24, 40, 65, 100, 111, 135) were not traced.

Next, give `inband` the lessons and prices that made room on `bmc`, since the two jobs that still break `reuse` are of the same kind as before.
