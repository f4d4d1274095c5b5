# A job before a kept record was never billed

**Found by** a model, while it fixed [the case with no later record](job-between-restores-is-never-billed.md). A job ran unannounced between two restores, and another was recorded after it. The first had no bill, and no note covered it.

**Cause.** Dates added no run before the newest kept record, since that record might have paid for the same job or nodes.

**Fix.** A record that the book has reopened no longer sets that bound. The book knows its job, and a run that is added yields to it on its nodes.

**Left open.** A kept record with a gap still sets it. [Copies of running jobs](young-copy-blocks-dates.md) did too. Nobody knows for which of its time such a record has paid.

**Test.** `TestARunBeforeAReopenedRecordPaysWhereThatHasNot`; on real processes `job-before-a-kept-record-is-never-billed`.
