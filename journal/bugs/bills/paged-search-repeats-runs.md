# A search repeated the runs that ended between its pages

**Found by** an independent test of bills, by a model. 150 runs came as 160.

**Cause.** A run's place in the order changed when it ended, and again when its record was saved.

**Fix.** `next` carries the number of the last record at the first page. Runs that had no record then come first, by their starts, whatever has happened to them since.

**Left open.** A saved record whose end is corrected between two pages can still cross from one to the other (`paged-search-repeats-a-corrected-run`). Ordering runs by their starts would mend that, but change what "newest" means for every search, so it was not built.

**Test.** `TestARunThatEndsBetweenTwoPagesIsListedOnce`; on real processes `paged-search-repeats-runs`.
