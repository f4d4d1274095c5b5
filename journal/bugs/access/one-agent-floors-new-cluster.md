# One agent floored a new cluster

**Found by** an independent test of access, by a model.

**How it showed.** A node that had served in a trial put the other 63 at their floors until an admin acted (`faults/access/one-agent-floors-new-cluster.sh`).

**Cause.** One agent's word of an earlier cluster began a recovery.

**Fix.** That takes two nodes, or a manager, unless the cluster has only two.

**Cost.** Rebuilt roots trust their file if only one node, and no manager, remembers the old cluster.

**Tests.** `TestOneAgentAloneShowsNoEarlierCluster`.
