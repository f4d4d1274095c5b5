# A suspension that was dated late cost its job all energy since

**Found by** an independent test of bills, by a model. After an outage of reconciliation, 48 s of a job's 56 were a gap.

**Cause.** The part after the suspension is a new run. One that begins before the book's last forgotten end was never charged for that time, since a forgotten run might have paid for its nodes.

**Fix.** From format 5 on, the book notes when it first ended each run. If it had an earlier run of the job alone on those nodes until then, nobody else paid, and the new run is charged.

**What failed.** 16 s stayed a gap at first. The run that the list had guessed was taken back, and that marked the true one as outranked. Runs of one job that do not overlap no longer do that.

**Left open.** The agents must still have the readings. And if another job did have the nodes, the time up to the last forgotten end stays a gap.

**Test.** `TestThePartAfterALateSuspensionIsChargedThoughOtherRunsAreForgotten`; on real processes `list-outage-drops-measured-energy`.
