# A late agent floored its neighbours

**Found by** an independent test of the real programs, by a model.

**How it showed.** One agent of 32 nodes was paused during a lowering, and the roots just after it. The 32 other nodes of its enclave were cut to their floors until the roots went on.

**Cause.** A manager takes all that silent nodes hold out of its own enclave's budget, and relies on the leader to spread that cost.

**Fix.** While the leader is silent and a limit is still passed, the manager counts a silent node at its lowered offer. The rest ends with the node's deadline, in time for the lowering, and the ledger allows no raise meanwhile. A node with a hold still counts in full. The cost is that the settings may fit up to one lease later in such an outage.

**Tests.** `TestLateNodesFloorNoNeighbourWhileTheLeaderIsSilent`; script `late-agent-floors-its-neighbours`.
