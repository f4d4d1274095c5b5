# Can a trained planner spend a device's few writes better?

[A later entry](planning-writes-again.md) refutes the guess at the end of this one.

It breaks `reuse` less often on generated workloads, though not under faults, and it does not save work. Against [the rules that it replaced](budgets-of-writes.md) it misplaces a little less, loses as much on the usual mixes, and loses more where jobs turn over quickly and on workloads by another author.
We kept it for the promise and for the metered day. The target of 0.95 times the best rival's loss is missed by far. All figures are simulated, one run a file.

## The result

The first three rows are ten seeds from 77001, which nothing was trained on. Cells give the loss, and in brackets its ratio to the best rival's.

| `redfish` | Equal split | Best rival | The rules | The planner | Files that break `reuse`: rules, planner |
|---|---|---|---|---|---|
| 60 mixes, work lost | 15.58 | 8.89 | 10.44 (1.17) | 10.56 (1.19) | 4, 0 |
| The 10 of those with quick turnover | 14.49 | 13.62 | 15.70 (1.15) | 18.06 (1.33) | 4, 0 |
| 110 shapes, misplaced | not run | not run | 5.98 | 5.81 | 30, 24 |
| 44 shapes from seed 75001 | 6.87 | 4.61 | 5.52 (1.20) | 5.38 (1.17) | |
| 12 workloads by another author, scored once | 5.76 | 4.91 | 6.10 (1.24) | **7.04 (1.43)** | 0, 0 |

No node wore. The ten seeds were scored twice: the first time gave 10.71 on the mixes, which led us to [the last two changes](#where-the-model-was-wrong), and those were tuned on other files.

Under the simulator's mixed faults the planner is worse. Of 53 seeds from 140000000000, whose few nodes have no jobs, the rules broke `reuse` in 5 and the planner in 11.
A guard then had any node with no job jump to 90% of its range once it stays pinned, as the rules did. That left 8, and cost 0.03 in the model. The table is from before it.

These are two seeds of `metered-day`, before those two changes. The rivals have the run's own ceilings. The planner's runs also have [the band](cost-of-a-move.md#what-was-shipped) on their `gpu` half.

| Seed | The ideal under the same ceilings | Equal split | Poller, the better of two tunings | The rules | The planner |
|---|---|---|---|---|---|
| 77001 | 10.4 | 22.0 | 19.2 | 18.1, with 2 worn nodes | 18.1 |
| 77002 | 12.7 | 25.7 | 24.0 | 23.1 | 21.3 |

That is about 0.9 of a poller that was not fully tuned, against a target of 0.8. The meter's margin and its fallback alone cost over half of the poller's loss. In each of the four runs some job broke `reuse`.

## How much there is to gain

A quick model of the devices and the tree was given oracles. Cells are ratios to the best rival on 36 mixes and 20 machines whose jobs span enclaves.

| The policy is told | |
|---|---|
| Nothing | 1.11 / 1.12 |
| The 0.7 quantile of each job's coming minute, from its first reading on | 1.13 / 1.16 |
| How its nodes' needs differ | 0.98 / 1.00 |
| Both | 0.96 / 1.02 |

So knowing a job's demand gains nothing by itself, and even both oracles miss 0.95. The rival is tuned on each file with hindsight, need not keep `reuse`, and often chooses hardly to move.
Under turnover the oracles lost 19 against an equal split's 13.8: the level changes again before a move has landed. Most of what is left of the nodes' differences is in jobs that spin at their barriers, which no reading shows.

## Designs

| Design | What happened |
|---|---|
| One network for each job, trained on the scores by an evolution strategy in Go | 6.5 ms a run. A rate that was high enough to move it made it worse |
| The same in C++, with sixteen runs in one vector: "Train one network for budgets of writes on the scores alone" | Ten times as quick, and still stuck at 1.08 / 1.26 / 1.18 (mixes, shapes, spanning jobs). Over 9,600 pairs of runs, the first layer's gradient could not be told from noise |
| Forecasts that learn from the true demand, and 360 levers that learn from the scores | About the same loss, sooner. The levers were mostly a random walk, so each now heeds only a few signs |
| Scouts: a sixteenth of a job is raised first, and the rest once those have shown its demand. "Train forecasts and levers, with scouts that are raised first" | Training turned them off. Forced on, they lost 0.35 more and mended no break: the forecast did not heed them in time, and the extra writes were missed later |
| **Forecasts and sparse levers** | Shipped |

Only one lever matters much: which quantile a job wants. Moving it either way cost 0.3 to 1.8 points, and most others under 0.2. It settles near 0.35, since a dip's watts cannot be lent, and so a watt must be used most of the time to pay.

| Change | Gain alone, in the model |
|---|---|
| An idle node keeps 1% of its range, not 3%, and is compared with its own idle reading | Half-empty machines: 9.5 to 8.6. Other changes came with it |
| The price of a break was no longer flattened by the clipping of large differences, and idle levers went | Breaks in 100 files: 15 to 7 |
| A job that has fallen for 7 s wants little more than it draws | The forecasts had taken a lasting fall for a dip for 40 s, since the lessons had none. No score showed it; a plain scenario did |
| Spare watts take only plentiful writes, and a last write must bring most of a raise | +0.05. An idle machine had spent its writes before its first job |
| A lower limit on the wants of small jobs | Nothing. Not kept |

## Where the model was wrong

It gave a job's enclaves their raises in proportion. The root gave settled watts to one enclave after another, so one part of a job rose by 240 W and another by 50. The others then waited at barriers, and the job seemed to want less.

| In the simulator, 6 files each | One large job | Ranked | Turnover |
|---|---|---|---|
| The model's figure, with slightly earlier weights | 6.6 | 7.3 | 14.6 |
| The product | 8.42 | 8.06 | 16.50 |
| The root shares only settled watts, in proportion (kept) | 7.89 | 8.06 | 16.13 |
| Also two levers moved: whole first cuts, and more evening (kept) | 6.37 | 7.93 | 16.50 |
| Also, an enclave may not keep the watts that have settled in it | 6.92 | 7.94 | 16.36 |
| The rules | 6.07 | 6.56 | 14.67 |

An enclave still uses its own freed watts first, and cuts come in each enclave's own order. So a job's parts still drift apart, which the model does not show. That is the likeliest cause of the remaining loss.

## What to try next

1. Make a job's move one decision for all its enclaves, or model the enclaves' own room and train again.
2. Tune the levers in the simulator. A run takes seconds there, and under a millisecond in the model.
3. `reuse` breaks mostly where no job is synchronous, since the older rule allows only 4% of the cap, and one guess at a large pinned job cannot be that close. Many one-node jobs that each change level break it too.
