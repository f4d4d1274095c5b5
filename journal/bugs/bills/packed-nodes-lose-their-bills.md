# Bills fell behind for good on nodes with a job on each core

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 64 nodes ran 128 jobs each, and 200 ended in a second. 100 s after the last end, 86% of all time was still a gap.

**Cause.** Each job asked its node about every half second of its own, and a node answers about twelve questions a second. Each job's peak was then searched for with as many again. Every pair of neighbours was also compared in full.

**Fix.** The leader asks about each half second once, and gives that answer to all the node's jobs. It does not search for the peak of such a job, and passes quickly over neighbours whose shares never change.

**Tests.** `TestACrowdedNodeIsAskedAboutEachCellOnce` and `BenchmarkPackedNodes`; on real processes `packed-nodes-lose-their-bills`.

**Cost.** The leader keeps up to 200,000 answers. On a node with over eight sharers, a job's peak is the highest mean between two counts.

**Since.** Such bills still lagged by a minute, and at 512 jobs a node never came. [Outlines](../../packed-nodes.md) ended that: `TestAJobAmong512CostsAboutWhatOneAmong16Does`.
