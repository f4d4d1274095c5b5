# A job that began shortly before a crash had no bill

**Found by** a model that tried requeues between two restores on real processes. A run of 12 s was in no record, though every `jobs.db` was kept.

**Cause.** A run got its first copy after 10 s, and with no list that reached the file up to 30 s later.

**Fix.** A run is copied as it starts, and the copies go with the file's next write, within 3 s.

**Cost.** All copies are written together. So new runs cause that at most once in 5 ms for each running job: every 3 s with 600 jobs, and no oftener than before with 6,000.

**Test.** `TestAJobThatBeganShortlyBeforeACrashKeepsItsBill`.
