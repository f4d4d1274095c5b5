# A connector that lost the API server for 30 s missed deleted pods

**Found by** an independent test of the connectors, by a model.

**How it showed.** A pod that was deleted meanwhile paid only until the cut began, and its neighbour paid the rest. One that came and went was never billed.

**Cause.** Only a new process had the server replay deletions. One that had lost its Lease listed the pods afresh.

**Fix.** Every list that follows over 4 s without news first replays the deletions since the last version.

**Tests.** `TestBillsAreRightWhilePodsComeAndGo`; on real processes `short-cut-from-server-unbills-pods`.

**Cost.** After such a cut, jobs are announced up to 2 s later.
