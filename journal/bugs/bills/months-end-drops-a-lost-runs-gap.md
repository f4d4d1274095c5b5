# A month's end dropped the gap of a run that nobody saw

**Found by** an independent test at the limits, by a model: `months-end-drops-a-lost-runs-gap`.

**Symptom.** A job started and was requeued between two lists, around a month's end, and its notices were lost. It had a gap in the old month, and nothing in the new.

**Cause.** The archive empties a run on unknown nodes if it has an earlier run of that job, since the requeue may then be that of a finished job. It took the first piece for such a run. The cut itself, which was suspected, was right.

**Fix.** A run on unknown nodes that ends just where the next begins is no earlier run.

**Test.** `TestARequeuesGapGoesOnAfterAMonthsEnd`.
