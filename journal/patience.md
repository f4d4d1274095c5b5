# Patience on slow devices

[Forecasting](forecasting.md) has replaced the estimator that this entry describes.

**Problem.** On `bmc`, watts take 2 s to pass from one node to another, and a fall takes 1 s more to be seen. The gap between two jobs is
often shorter than that, and so are many dips. Giving the watts up then loses twice: they lie unused on the way out, and the node lacks
them on the way back. An agent learns how long its job's dips last, but it has no record for a first dip, and sees too few gaps.

Figures are `misplaced_pct` from `simulate score` on `bmc`. The days have 9,600 nodes and are seeds 3, 4 and 5 of the public generator,
the three worst of the first six. The others are measured workloads, as in [estimators](estimators.md).

| | days | MLPerf | Theta with Aurora | Theta with MLPerf |
|---|---|---|---|---|
| Never wait | 6.14, 6.00, 6.10 | 6.56 | 3.49 | 7.62 |
| Wait out first dips | 5.95, 5.73, 5.73 | 7.64 | | |
| Always wait 2.4 s, for both | 5.46, 5.29, 5.28 | 7.59 | 6.21 | 11.10, and `reuse` broke |
| Wait while most falls were brief, keeping the node's want | 5.58, 5.42, 5.58 | 6.56 | 5.53 | 10.25, and `reuse` broke |
| The same, keeping only what the node had | 5.62, 5.44, 5.62 | 6.56 | 3.61 | 8.83 |
| The same, and not after a job shorter than the wait (chosen) | 5.57, 5.34, 5.52 | 6.61 | 3.76 | 7.93 |
| The best 1 s poller | | 4.02 | 3.17 | 5.47 |

Commit fc2f5aa always waits, in the agent. It was tuned on drawn days alone and looked good there. The measured workloads showed that it
was fitted to the generator's gaps of about a second.

**Wrong guess.** I took Theta's loss to come from long gaps, and tried several priors and memories for the learning. None helped, because
most of its gaps are brief. Played 240 times as fast, most of its jobs last 0.1 to 0.5 s, so a waiting node was idle most of the time, and
went on collecting watts that it had wanted and never had.

**Also tried.** Letting slow nodes skip small changes of the level, so that a cut does not queue behind one, cut the writes by a third to
a half and moved no score by more than 0.25 either way. It was left out.

**Left.** On the measured workloads wattlease beats an equal split on `bmc`, but not the best poller, whose margin and raise are chosen for
each workload. [Wandering demand](wandering-demand.md) has what was found there since.
