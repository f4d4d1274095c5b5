# After a takeover, a silent node was listed at a maximum that had not reached it

**Found by** an independent test of the core, by a model (`faults/operators/silent-max-lowered-listed.sh`).

**How it showed.** `node list` gave 1.6 kW for silent nodes whose devices had 3.1 kW.

**Cause.** A successor bounded a node that had claimed nothing by its range, and knows only the new one. The roots did the same for a node that no manager had described.

**Fix.** Until a node has confirmed a change of its range, its hardware's maximum is the bound.

**Test.** `TestAnUnclaimedNodeIsNotListedByARangeThatItHasYetToConfirm`.
