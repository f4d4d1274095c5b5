# A job that changes partition counts as none in the second

**Found by** an independent test of bills, by a model. The second partition's row has the run and its energy, and 0 jobs (`moved-job-counts-as-none`).

**Cause.** A job counts with its first run, in every grouping.

**No fix was built.** Counting it in both rows would make them add up to two jobs, where the manual promises one. The manual now says where it counts.

**Fix.** The archive marks each name that a later run has and no earlier one had, and counts the job there too. It does not if the earlier runs have gone with their days.

**Test.** `TestAJobCountsOnceInEachOfItsPartitions`, in any order of the records.
