# A second restore dropped the run between the two

**Found by** an independent test, by a model. 40 s that `job show` had given were in no record.

**Cause.** A file that has a run's true record takes only the part after the recovery. A second recovery replaced the date at which that part began.

**Fix.** From format 5 on, a run remembers the recoveries that it has outlasted, and its record has a part for each. A file takes the longest that follows its own record.

**Rejected,** by reasoning: keeping only the first recovery. The job may as well have been requeued before the second.

**Cost.** Such a record is larger. A run keeps its first four recoveries and its last.

**Test.** `TestARecordHasItsPartAfterEachRecovery`, and on real processes `second-restore-drops-resumed-run`.
