# Nothing said that a joining root's disk was full

**Found by** an independent test of storage, by a model.

**How it showed.** The disk took the log and not the records. The root never came to vote, `status` had no warning, and `root list` said that it voted (`joining-roots-full-disk-goes-unsaid`).

**Cause.** Nobody asked a root that was still invited. And only a failed write of new records counted as a problem, and not one of copied records.

**Fix.** The leader asks such roots each second, and both writes raise `records_unwritten`. The note no longer speaks of voting.

**Tests.** `TestStatusNamesAnInvitedRootThatCannotWriteItsRecords` and `TestACopyThatCannotBeWrittenIsAProblem`.
