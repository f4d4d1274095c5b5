# A hall with no running job refused every list

**Found by** an independent test of halls, by a model (`idle-hall-never-ends-job`). A job whose end was missed kept its priority, and was billed on.

**Cause.** A cluster refuses a list that names none of its nodes, as it may be another cluster's.

**Fix.** Once another hall of the same controller has found its nodes in the queue, the list is sent again with `elsewhere`. Setting that always was not chosen, since a wrong queue would then end every job.

**Test.** `TestAHallTakesAListOnlyIfSomeHallHasItsNodes` and `TestAHallTakesAListOfOtherHallsJobs`.
