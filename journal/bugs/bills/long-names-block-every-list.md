# Long names of jobs had every list refused

**Found by** a review of every bound in the code, by a model.

**How it showed.** Slurm ran 10,000 jobs with names of 200 bytes, on a cluster that takes 10,100. Each list got 400, so no job was known or billed. Any user could cause that while notices were lost.

**Cause.** A change may have 100 bytes of text for each job that the cluster takes, and 8 MiB in all. A list leaves out only the names that the roots have, so the next one was as long.
Besides, the connector dated only the newest 10,000 of the starts that the roots had missed. Older ones were billed from the list on, with no gap.

**Fix.** A list may fill the body, since a long one is applied in parts. The client leaves out names, and then owners, until it fits, and later lists bring those. Every missed start is dated.

**Test.** `TestAFullListIsTakenWhateverItsJobsAreCalled` and `TestAListDatesTheStartOfEveryJobThatTheRootsLack`; on real processes `long-names-block-every-list`.
