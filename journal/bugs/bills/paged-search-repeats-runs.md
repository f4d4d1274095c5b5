# A search repeated the runs that ended between its pages

**Found by** an independent test of bills, by a model. 150 runs came as 160.

**Cause.** A run's place in the order changed when it ended, and again when its record was saved.

**Fix.** `next` carries the number of the last record at the first page. Runs that had no record then come first, by their starts, whatever has happened to them since.

**Corrections.** A saved record whose end was corrected between two pages could still cross from one to the other (`paged-search-repeats-a-corrected-run`). Ordering runs by their starts would mend that, but change what "newest" means for every search, so it was not built.
Instead a correction carries the end of the run's first record, and searches order by that (`TestCorrectionsKeepTheFirstEnd`). A small index finds the records that have moved to another day, so a page still reads only its own days (`TestARecordIsFoundByTheDayOfItsFirstEnd`).

**Test.** `TestARunThatEndsBetweenTwoPagesIsListedOnce`; on real processes `paged-search-repeats-runs`.
