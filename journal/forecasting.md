# One controller for any workload

This overturns [estimators](estimators.md), [probes](probes.md), [turns](turns.md), [patience](patience.md) and [wandering-demand](wandering-demand.md). [What-seeds-showed](what-seeds-showed.md) has later guards, and the later list of misses.

**Problem.** The estimator of 541ef50 was 1,400 lines of cases, fitted to the drawn days. Over eleven plain shapes it tied the best baseline on `inband`, and lost 62% more
on `bmc`. It took the mean of a clipped swing for a demand, so a job that wanted 3 kW was cut step by step to 1.7.

Figures are `misplaced_pct` in the simulator. A ratio is the mean loss over the best baseline's.
Figures given for 541ef50 are of its estimator on slightly later commits, which already had the new rule of `reuse` and other fixes to leases.

## What a reading can show

- A pinned reading is a lower bound. A free one is the demand only if the demand is steady within the window.
- The slope of draw against bound is the part of the time that a node is throttled. No single reading shows it.
- While the cap binds, the loss is about the larger of the watts unused and the watts lacked. So the best setting is near the median of the demand at the time when it takes effect.
- A node at its median cannot show a rise. So something must pay for knowing, and the median alone is not enough.

The first three make the job one of forecasting a distribution from censored data. The simulator knows the truth, so that can be taught.

## Designs

All share the agent's gauge. Each cell is `ideal` / `inband` / `bmc`. The learned one is as of 73ea481, before its last training.

| Design | Commit | Lines | Shapes, seeds 4 to 6 | Held-out shapes | Small days and MLPerf | `collapse`, `inband` / `bmc` | `light-starts` | `lone-job`, W | Runs of 275 that broke `reuse` |
|---|---|---|---|---|---|---|---|---|---|
| Cases, in the agent | 541ef50 | 1,540 | 0.47 / 0.95 / 1.64 (seeds 1 to 3) | 0.18 / 0.63 / 1.24 (seed 1) | | 21.7 / 18.0 | 36.9 | 1,222 | 12 of 113 others |
| A plain loop: reading plus margin | 21463e9 | 150 | 0.59 / 1.22 / 1.54 | 0.21 / 0.74 / 1.22 | 0.15 / 0.71 / 1.48 | 21.5 / 20.1 | 16.8 | 1,220 | 15 |
| A censored median for each job, scouts, and raced rules | 155b97b | 590 | 0.57 / 0.72 / 1.15 | 0.34 / 0.64 / 1.16 | 0.23 / 0.55 / 1.21 | **7.0** / 8.7 | **2.4** | 1,220 | 7 |
| **A learned forecast** | | 1,000 | **0.32 / 0.50 / 1.05** | **0.14 / 0.49 / 1.08** | **0.09 / 0.36 / 0.98** | 7.8 / **7.2** | 4.2 | **2,615** | **2** |

The raced rules win on `sawtooth` on `bmc`, 5.3 against 7.1, by trying "the level as it was k ticks ago" for every k up to 32 s. That lag would make a good anchor for the network. It was not tried.

The price is about a third more CPU in the managers, weights that nobody can read, and tests whose outcomes move when the weights do.

## Choices within it

| Question | Chosen | Why |
|---|---|---|
| Where does it run? | In the manager, on readings that agents tell when they are unexpected | Only the manager sees a job's other nodes. Telling every sample would pass 12 datagrams a second |
| What does the network say? | Weights and offsets for nine measured levels | A small memory cannot hold 2,950 W to within 5 W, and a history can |
| What is it trained on? | Its own runs in the real simulator, from a generator of its own | A setting decides the next reading. A separate toy world would have been the same logic twice |
| By what loss? | Likelihood, plus a ranked score in watts | The likelihood alone makes as much of 10 W as of 1 kW. A weight of 50 for 12 on the ranked score moved the ratios by 0.03, either way |
| How wide? | 48 | 80 fitted better by 0.12 and scored the same: it was short of data, not of width |
| One network, or three? | One for each class of delays | Argued, not measured |

The first run, after 76 s of training, already had ratios of 0.45 / 0.64 / 1.14. Nearly all the work after that went into its rare, large mistakes.

## What the networks got wrong, and what guards against it

| Mistake | How it showed | Remedy |
|---|---|---|
| They hesitate after a rise that they have seldom seen | An unannounced job crept up by 30 W a step, and `start_ms` p99 was 4,760 on real processes | The climb, which uses no forecast. More unannounced jobs in training |
| The median of a clipped swing sits at the low end of what is unknown about its top | `collapse-inband` scored from 7.4 to 17.5, by training | A higher quantile for a node that seems throttled; the slope as evidence; swings that a window reads as steady in training |
| They imagine a swing in a calm, free draw, on unusual devices | A 1 s window with 200 ms samples lost 7.5% on a steady job | A ceiling that falls while the draw is calm and ignores its bound. Seeds that broke `reuse` fell from 7 to 2 in 4,000 |
| They hold watts between very short jobs | Theta's log, played quickly, on `bmc`: 9.3 against the old 6.6 | Such streams in training, and how long jobs last as evidence |
| Idle nodes' margins take a small headroom | `lone-job` stayed at 1,220 W | The root tells each manager a node's even part of the headroom |

## Tried and dropped

| Idea | Result |
|---|---|
| A cost on each watt moved, in proportion to `write` | On `bmc`, 3.29, 3.30 and 3.41 at 0.1, 0.3 and 0.7. None is best |
| Probing when the regret of not knowing passes a probe's cost | No better than a timer: 1.29, 1.30 and 1.32 at three weights |
| Probing whenever the network says "throttled" | No change on any device |
| A quantile of 0.42 or 0.6 for all | 2 to 5% worse on `inband` and `bmc` |
| The mean in place of the median | 3.58 to 3.65 on `bmc` |
| Margins in proportion to the risk | 4% worse on `inband` than to its square |
| Chasing swings of 100 ms on `ideal` | 105 writes a node a second, and a worse score than leaving them. News is now rationed |
| Nodes that cut themselves on `ideal` ([fewer-datagrams](fewer-datagrams.md)) | An agent no longer knows its want. Without it a lone node has 1.5 datagrams a second more, so its steps are coarser |

## Wrong guesses

- **A slow rise on `bmc` is the forecast's fault.** Most of the `loners` runs broke `reuse`, and the wants were right. Raises went largest first, so one of 300 W waited for as long as
  larger ones kept coming. With raises that gain as they wait, none of 12 broke.
- **A probe that triples will get there.** It was taken off again whenever the forecast crept up, so it never grew. A test with a network that is sure of the wrong level found a second such hole at once.
- **A pinned reading after a cut is news.** The bound stays high while it settles, so each foretold fall started a climb, and `training` went from 1.8 to 2.2.
- **The drawn shapes cover what matters.** The worst regression was on a measured log, which was tried late.

## The result

On twenty fresh seeds of the shapes, the ratios were 0.39 / 0.57 / 1.06, where 541ef50 has 0.44 / 0.96 / 1.51. Runs worse than an equal split fell from 74 of 660 to 23, and those
that broke `reuse` from 47 to 1. Thirty rounds of training for `middling`, in place of 18, scored no better.

It is worse than 541ef50 on `training` on `ideal` (1.48 against 0.98), on `rough-day`, on `lone-manager`, and on Aurora's flat trace on `bmc` (2.10 against 0.73). That last one came with
the last training, and most likely with its hidden swings, which mended `collapse`: the two cannot be told apart without a cut that tests them, and nothing makes that cut while the draw keeps changing.

At 45f7f3f, no seed from 1 to 200,000 broke a safety check. These 81 broke `reuse`. Of earlier such seeds, those that were traced had a free node set too high:

2037, 2317, 4494, 5444, 5858, 6132, 6297, 8785, 14928, 17441, 19987, 20251, 27992, 29526, 31473, 34845, 34932, 35114, 38895, 43837, 48816, 50385, 52103, 52614, 53079, 55154, 60650,
61467, 65599, 68413, 69668, 70456, 71163, 74364, 78244, 80404, 81844, 81993, 84348, 91959, 92670, 92899, 96884, 97028, 100246, 101149, 103464, 105147, 107168, 110501, 110543,
113895, 119123, 120663, 121410, 122149, 125287, 130647, 131790, 133334, 135189, 138147, 146298, 149049, 150502, 150734, 151243, 151862, 155687, 157081, 158935, 161394, 163518,
169698, 171198, 184007, 184814, 185483, 187288, 197387, 198213

So did 10 of the 3,000 from 1,000,000,000,000, whose numbers end in 156, 266, 342, 1599, 1641, 1991, 2544, 2624, 2764, 2973.

## What is left

On `bmc` the controller only ties the best poller, which is tuned on each file and has no latency. About 0.6 points of each file's loss come in its first 6 s, before any reading can have moved a watt.
The networks are taught to forecast, and not to pay for knowing; the margin and the climb do that by rule. Training on the score itself is the next thing to try.
