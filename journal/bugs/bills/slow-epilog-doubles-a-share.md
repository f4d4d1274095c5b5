# A slow epilog multiplied a job's share

**Found by** an independent test of the connectors, by a model.

**How it showed.** A job had 2 GPUs on each of four nodes. A reconciliation came while one node was still in its epilog, and a quarter of a neighbour's bill moved to the job.

**Cause.** `squeue` names only the nodes that still complete, but gives the whole allocation. The connector divided the one by the other.

**Fix.** It divides by the allocation's own count of nodes, and dates use the nodes that `sacct` has.

**Tests.** `TestAJobsShareIsWhatItHoldsOfItsAverageNode`; on real processes `slow-epilog-doubles-a-share`.
