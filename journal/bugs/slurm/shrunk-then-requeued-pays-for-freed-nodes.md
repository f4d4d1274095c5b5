# A job that shrank and was requeued paid for all its nodes

**Found by** an independent test of bills, by a model. With no list between the two, it paid 118 node-seconds for 57.

**Cause.** Slurm wrote the next run's end into the row after the resize. The nodes of [such a row](rerun-extends-finished-bill.md) were not believed either.

**Fix.** If they are among those of the row before, reconciliation now ends the row at the requeue and sends it. The roots also keep such a resize if they know of an earlier end, and no list has seen the nodes change.

**What failed.** Changing only the roots, since reconciliation had already dropped the row.

**Left open.** If Slurm also writes other nodes into that row, the resize is still lost.

**Test.** `TestAResizeCountsThoughItsRowHasTheEndOfALaterRun`; on real processes `shrunk-then-requeued-pays-for-freed-nodes`.
