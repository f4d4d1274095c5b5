# An interrupted timing left the node cut

**Found by** an independent test of Redfish, by a model.

**Seen.** After Ctrl-C the cut landed and stayed, and its original was deleted.

**Cause.** The old limit still read back, so nothing was put back.

**Fix.** The undoing first waits until each write has read back, or `late` has passed.

**Cost.** Ctrl-C can take up to `late`.

**Tests.** `TestAnInterruptedTimingWaitsForItsCutBeforeItUndoesIt`, and the script `interrupted-timing-leaves-the-node-cut`.
