# A bug in the bills would have stopped every root

**Found by** an independent reading of the roots' code, by a model.

**How it showed.** It never did. Bills and the ceiling's past are kept as each entry is applied. A panic there would stop all roots, and again at each start, with every node at its floor.

**Cause.** Nothing stood between the bookkeeping and the leases, which do not depend on it.

**Fix.** A root outlives such a panic, and logs it. It saves the records of the runs that are over, forgets the rest of the book, and places the running jobs anew. Tests and the simulator still panic.

Going on with the half-changed book was not chosen. Loops over runs have no fixed order, so the roots could differ, and a bill could be wrong with no gap.

**Test.** `TestABugInTheBookCostsAGapAndNoChange` plants a panic. `TestDrawnLogsNeitherPanicNorDiverge` looks for real ones, and 10,000 of its logs had none.

**Cost.** The running jobs' time so far becomes a gap. A panic in the ledger still stops the roots, since to go on could pass the cap.
