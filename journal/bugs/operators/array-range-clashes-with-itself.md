# A job's new range clashed with its own old one

**Found by** an independent test of the clients, by a model.

**How it showed.** `job set` of an array whose parts share a node was refused (`array-range-clashes-with-itself`). 0.4.0 took it.

**Cause.** The check of shared nodes, itself a fix, compared each part's new range with the other parts' old ones.

**Fix.** It compares the ranges that the request leaves.

**Test.** `TestThePartsOfAJobChangeTheirRangesTogether`.
