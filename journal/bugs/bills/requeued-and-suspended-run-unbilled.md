# A second run with a suspension was in no record

**Found by** an independent test of the fixes to bills, by a model. With one cluster and no `slurmdbd`, a job had 22 node-seconds for 102.

**Cause.** [An earlier fix](job-requeued-elsewhere-pays-in-old-hall.md) took the run to be another hall's.

**Fix.** It is added if the cluster has all the nodes of the job's partition.

**Test.** `TestASuspendedRunThatCanOnlyHaveBeenHereIsAdded`; on real processes `requeued-and-suspended-run-unbilled`.
