# Energy counters came back lower from a recent copy

**Found** by a review of the code, by a model.

**How it showed.** A root was stopped at 2.5 MJ, got a copy of its file that was 5 s old, and came back at 1.7 MJ. Prometheus takes that for a reset, and counts it all again.

**Cause.** Only a file's age and the machine's boot told a copy from the root's own.

**Fix.** The file holds the date of its write, and counts only if its ctime is no later. A file that cannot be opened for writing, one with a negative age, and one of an unknown boot do not count either.

**Test.** `TestARootGoesOnFromItsCountersUnlessTheyMayBeOld`; `energy-from-recent-copy`.

**Left.** A file system that is rolled back to a snapshot keeps the ctime, so only the limit of a minute guards against that.

**Cost.** A `chown` or `chmod` of the file under a stopped root starts its counters from 0.
