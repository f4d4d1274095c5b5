# Nodes that starve although every want is right

## Telling the sharing from the estimator

89 of 20,000 seeds broke `reuse`, and a failure does not say whose fault it is. So the seeds were played again with each want replaced by the node's true demand.
Five broke it then, all on slow devices under a quick rhythm. In each, a node's share was near its demand, and its bound stayed 800 to 1,300 W under that share for 20 s.

Two things kept room from it. Small raises that complete a want went first, and while wants jitter there is always one. And a node that is raised back into
watts that it still holds needs no room, so one that dips and rises faster than a cut settles keeps its peak for good.

With the real estimator the same starved the one-node jobs of `loners` on `bmc`.

## Options

`simulate compare --device bmc --shapes loners --first 7 --seeds 30 --no-baselines`, and the five seeds. "Overdue" is below its share for twice a cut's landing and settling, plus 300 ms.

| Who gets room first | Runs that break `reuse` | `misplaced_pct` | Of the five seeds |
|---|---|---|---|
| Small raises, then the largest, as before | 14 | 3.79 | 5 |
| The largest | 4 of 4 other runs, against 1 | | |
| The longest wait | 14 | 3.88 | 1 |
| The most watt-seconds owed | 6 of 6 other runs, against 3 | | 1 |
| The highest recent mean lack, above 12% of the range | 6 or 7 | 3.81 to 3.84 | 3 |
| The overdue, then as before | 3 or 4 | 3.84 | 5 |
| **The overdue, and no raise back into held watts while one has no room** | **1** | 3.82 | **0** |

The first guess was that small raises alone were to blame. But every order that makes them wait is worse, since a node cannot show that it wants more until its margin comes.
Putting the overdue first mends only half: there is no room to give while no cut ever settles. The last rule is kept to the limits that are full, so a full rack holds up no other.
On six shapes, the mean loss moved by 0.01 on `bmc` and not at all on `inband`. With 30 runs, counts that differ by three or less may be chance.

## A node that takes no grants

A node whose reports arrive while its grants are lost, or ignored by its device, reads as throttled at its floor. It owes no acknowledgement of a cut, so nothing marked it as faulty, and a full share was kept for it.

It now shares only what it has, once it has been heard for a cut's time and 750 ms with no grant in force. Comparing its setting with its grant would not do: at a share of nothing the two agree, and
it would get its share back by turns. Offering it one watt as a test would tie the rule to the steps of the sharing. Any grant that lands moves `Acked`, even one of the floor, so that is the sign.
