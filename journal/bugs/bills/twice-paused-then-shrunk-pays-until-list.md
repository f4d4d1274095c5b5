# A job that was suspended twice paid on in a hall that it had left

**Found by** an independent test of the fixes of bills, by a model. With `slurmdbd`, it paid there until the next list: 68 node-seconds for 30, with no gap.

**Cause.** A run that was added from `sacct` named the other hall's nodes too. `followElsewhere` took those for nodes that had been removed, and left the run as it was.

**Fix.** Such a run names only registered nodes, as one from a notice does.

**Test.** `TestAJobWithARunThatDatesAddedPaysUntilItLeft`; on real processes `twice-paused-then-shrunk-pays-until-list`.
