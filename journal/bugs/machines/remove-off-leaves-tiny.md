# Removing nodes that were off left an enclave of one

**Found by** an independent test of the core, by a model.

**How it showed.** `node off` and then `node remove` of 63 of an enclave's 64 nodes was accepted (`faults/machines/remove-off-leaves-tiny.sh`).

**Cause.** Nodes that are off count towards their enclaves, but `planRemove` had only those that are on checked.

**Fix.** `checkSizes` takes both. **Test.** `TestRemovingNodesThatAreOffLeavesNoTinyEnclave`.

**Cost.** To remove a dead node from an enclave of 64, first move another in, as for one that is on.
