# After a restore, measured time was also a gap

**Found by** an independent test of restores, by a model. A job of 49 s showed 75 s.

**Cause.** The gap after a guessed end reached to the first list, even when the job's next run was then dated earlier.

**Fix.** Whenever a job's runs change, that gap is cut at the next one's start.

**Test.** `TestTheGapAfterAGuessedEndStopsWhereTheNextRunIsDated`; on real processes `restore-counts-billed-time-as-gap`.
