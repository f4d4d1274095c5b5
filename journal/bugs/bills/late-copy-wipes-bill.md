# A date just before a crash wiped a job's bill

**Found by** an independent test of restores, by a model. A job that was newer than the backup, and had stopped 4 s before the roots did, lost all its 767 kJ.

**Cause.** A file's copy cannot be divided, so it was dropped. Its time had no nodes in the book, so no agent was asked.

**Fix.** That time gets the run's nodes when a date cuts into it, and the agents are asked for what their grants vouch for. If they have forgotten, the copy's sum up to the last list stands.

**Left open.** A run that had been resized keeps only the sum up to the last list.

**Test.** `TestARunThatIsDatedAsEndingWithinItsCopyIsCountedAgain`; on real processes `late-copy-wipes-bill` and `lost-end-before-restore-wipes-bill`.
