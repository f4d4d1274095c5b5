# Why seeds missed reuse, cause by cause

**Found by** about one seed in 5,000, two of 330 drawn shapes, and the script `reuse-on-unseen-peaks`. Each seed was replayed at 9d6865a1 with every node's demand, ideal and estimate printed every 100 ms.
All figures are simulated.

| Cause | Seeds | Fix |
|---|---|---|
| A demand that happened to move with its bound passed for [hidden peaks](hidden-peaks.md). The sums that said so faded together, so their ratio stood for good. One node kept 1 kW | 900110894, 900120548, 150900111414, 160900120397, 400900151454, 400900151568 | Such nodes rest too. A search ends, and its evidence is dropped, unless the draw follows its first move |
| A sluggish node rose just after a dip, and its next probe was up to 8 s away | 900110288, 400900110269, 500900130093 | It skips no probe after a dip, nor if its sensor has a flag |
| A rest was timed 4 s ahead on the manager's clock, but judged on the leader's. A drift of 5% hid all of it | 900171426, 400900131318 | Each report brings the timer forward |
| A device obeyed a cut sooner than the agent expected, so the reading passed for a fall of the demand | 400900140581, 480900170089 | After four pinned readings, one that the new setting explains is pinned too |
| A node with no job had once dipped, and unrelated pinned nodes kept it from its ceiling | 150900161854 | It is judged by its own readings |
| Slow devices keep wide margins and never rest, and a few quicker nodes pay for all. Watts counted as scarce only if those were under a tenth | 900120783, 900151001, 160900120001, 400900130699, 450900190166, 500900120176 | Beside quicker devices, slow ones count double |
| An error of 2% on a sensor of 1 s | 900150969, 900160523, 400900200989 | **None** |
| A gain over 1% too high, learned around a hang, so that no reading was pinned | 400900170791 | A gain is learned only from draws above the bound too |
| A queue of floor changes on devices that settle in 2 s | 400900141237 | **None** |

Any change gives a seed other events, so that most of these now pass proves little. Each fix in the table has a test that fails without it.

## Peaks that no reading shows

A node whose sensor saw only dips took its peaks to last 55% of the time. At 80% it asked for 45% too much, for good. Now its guess falls until two bounds both clip the peaks, which measures their duty.
A dip in every third reading is also passed over, as one in every second was, unless the node is throttled. At first it was then too, and that hid the waits of a parallel job with steps of 120 ms.
It lost 9.6% of its work, against 5.7 before and 4.0 now. The first twelve mixes had not shown that.

| `reuse` broke on | Before | After |
|---|---|---|
| The 30 `shimmer` files of seeds 32417 to 32426 | 2 | 0 |
| 90 of seeds 71401 to 71430 | 1 | 0 |
| 36 swings made to be in step with an `ideal` sensor | 13 | 5 |

The five have peaks of 10 or 20 ms in 50, and `reuse-on-brief-peaks` shows one. Keeping the promise can cost energy: one job with peaks of 20 ms now misplaces 9.4%, and did 6.7.

## Quick jobs beside slow nodes

On 18 machines of 64 steady `bmc` and `inband` nodes, a low job had the 7 to 20 quick ones. Seven broke `reuse`. The other 55 machines are drawn shapes on `bmc`, whose hungry job was moved to `inband`.

| Watts are scarce if the nodes at the level are under | Of the 18 | Of the 55 | Work lost on `bmc` alone |
|---|---|---|---|
| A tenth | 7 broke | none | 8.11% |
| **A fifth** | none | none | 8.27, so there a tenth stays |
| Three tenths | none | 3, all `loners`, which need their cushions | 8.34 |

## Two faults that old tests then met

- **A one-node job's probe waited 4 s for room,** behind larger raises. Only nodes with no job went first, though it has no peers to rise with either.
- **One node of a new job got 400 W more than its peers.** Nodes that rose into watts which they still held left room over, and the first in line took all of it. It is now shared out a second time.

## What is left

Fresh seeds of all kinds but sites missed `reuse` 15 times in 40,000 before these fixes. They did 12 times in 118,100 on the builds from then to e3975e53, which have other changes too.
At e3975e53, `loners-bmc-32421` and `wander-bmc-32423` break it. Both held at 9d6865a1 and at bb137ff7, before the new rules for slow jobs, and neither was traced.

Rises are still found late on sluggish or slow devices with an error of 2%, where a probe takes three readings to prove one. Seeds 150900230020 and 150900230403 show that at 9d6865a1.
Slow nodes' margins can still starve a quick node whose range is a third of theirs.

## Fixes that failed

None of these was committed.

| Idea | Result |
|---|---|
| An early cut explains a reading after one pinned reading, not four | Parallel jobs lost 3.82% of their work on `inband` and 8.27 on `bmc`, against 3.64 and 8.09 without the rule. With four it costs 0.02 at most |
| On slow devices too, a search ends at any move that the draw does not follow | `shimmer` on `bmc` from 7.52 to 7.64, and one file broke `reuse`. It is kept for sluggish devices |
| Look for peaks down to a duty of an eighth | It mended one more swing, whose misplaced energy went from 3.6 to 13.3% |
