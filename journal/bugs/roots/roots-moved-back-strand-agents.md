# Roots that moved back stranded the agents

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** With a right cluster file, restarted agents found no root (`faults/roots/roots-moved-back-strand-agents.sh`).

**Cause.** The cached list is named by the file's roots, so an old one came back. Since [an earlier fix](../recovery/rehearsal-on-retired-root.md), it hides the file's.

**Fix.** The cache notes which roots the file had last, and any edit clears the list.

**Tests.** `TestAFileThatReturnsToEarlierRootsRevivesNoList`.
