# One node with a hold kept its dead hall's whole loan

**Found by** an independent test of halls, by a model (`one-held-node-pins-whole-loan`). 55 kW stayed reserved for ever, for a node that could have 1.9.

**Cause.** A hall told the site only its longest hold.

**Fix.** It also tells what the nodes with that hold can have, and the longest hold of the others. The site shrinks a silent hall's loan to those watts. A hall that returns leaves them unused until its ledgers fit what the site holds, or it could renew fallen nodes on them. A handshake in the log, as for a vacated enclave, was not chosen, as it needs more state on both sides.

**Test.** `TestSiteHoldsOnlyWhatASilentHallsHeldNodesCanHave` and `TestAHallThatReturnsLeavesItsHeldNodesWattsUnused`.
