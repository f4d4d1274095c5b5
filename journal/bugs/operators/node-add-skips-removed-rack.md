# `node add` of a circuit left its removed nodes out

**Found by** an independent test of the clients, by a model.

**How it showed.** `node add rack1,n99` succeeded and added only n99 (`node-add-skips-removed-rack`). 0.4.0 added all.

**Cause.** An earlier fix made a circuit's name stand only for its registered nodes.

**Fix.** For `node add` it stands for all its members.

**Test.** `TestACircuitsNameLeavesOutItsRemovedNodes`.
