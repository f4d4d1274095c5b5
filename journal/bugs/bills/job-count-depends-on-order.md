# The count of jobs depended on the order of their records

**Found by** the billing seed 971009030, in which two roots differed on whether a run was its job's first. An independent check of the promises, by a model, once had `usage` count 10 jobs for 11 (`books-resize`, seed 7330). That fits this cause, but did not repeat.

**Cause.** An archive marked a run as a repeat only as it arrived, if an earlier run was there. So a root that fetched the earlier run afterwards counted the job twice. If dates then left the earlier run with no time, the mark stayed, and the job counted as none.
The book also ranked a job's runs too seldom: not when a copy gave one of them a length.

**Fix.** A record says whether the mark is the archive's. Each record that arrives has the next run's mark worked out again, in either direction.

**What failed.** At first readers saw the mark, so a record changed with no correction (seed 974000034). It now serves only the totals.

**Test.** `TestAJobCountsOnceInWhateverOrderItsRunsArrive`.
