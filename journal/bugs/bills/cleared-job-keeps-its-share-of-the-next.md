# A job that had ended kept its share until it was cleared

**Found by** an independent test of recovery, by a model.

**How it showed.** A restore brought back a job whose final record every root still had. The next job had the node alone, and paid a quarter until the old one was cleared, with no gap.

**Cause.** A revived run keeps its share for as long as it may have run, and the book did not ask the kept record.

**Fix.** A kept record's end also ends that time, and the neighbours are counted again.

**Tests.** `TestAKeptRecordEndsARevivedRunsHoldOnItsShare`; on real processes `cleared-job-keeps-its-share-of-the-next`.
