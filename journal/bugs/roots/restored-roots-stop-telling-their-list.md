# Restored roots told nobody their list

**Found by** an independent test of recoveries, by a model.

**How it showed.** A manager with its first cluster file knew one root of three. When that stopped, all nodes fell (`faults/roots/restored-roots-stop-telling-their-list.sh`).

**Cause.** A restored log has no change of the roots, which was taken to mean that every file is right.

**Fix.** Recovered roots offer their list, and a process adds it to its file's.

**What lost.** Taking the list in place of the file's would let one answer of a rehearsal hide the live roots.

That [left retired machines in use](../recovery/rehearsal-after-restore.md). The list is now taken, and [the live roots can undo that](../../roots-directory.md).

**Tests.** `TestARestoredListHidesNoLiveOne`.
