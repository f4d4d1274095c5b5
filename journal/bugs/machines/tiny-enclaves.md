# One node that was off allowed enclaves of one node

**Found by** an independent test of the leases, by a model.

**How it showed.** With one node of 64 off, 62 others could be moved out. If the enclave was merged away, the node founded a new one when it was switched on.

**Cause.** An enclave under its least size was exempt from the rule, and a node that is off kept the name of an enclave that had ended.

**Fix.** Nodes that are off count towards their enclave, and follow its last members when it ends. A node whose enclave is full or gone joins the smallest (`homes.go`).
An enclave that is too small may only grow or end.

**Tests.** `TestNodesThatAreOffCountTowardsTheirEnclaveAndFollowIt` and `TestANodeWhoseNeighboursWereRemovedFoundsNoEnclave`; `faults/machines/tiny-enclaves.sh`.

**Cost.** Removing a node that is off is never refused, so that can still leave an enclave short, as can switching one on when every enclave is full.
