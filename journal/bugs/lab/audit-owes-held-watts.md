# The audit owed a job the watts that hung nodes kept

**Found by** [an independent check of the promises](../../promise-check-halls.md), by a model.

**How it showed.** Nodes that keep their settings hung for 20 s, an urgent job started elsewhere, and `reuse` broke (`audit-owes-held-watts`).

**Cause.** The ideal knows no faults, so it gave the urgent job watts that `cap` forbids taking from the hung nodes. No controller could keep both promises.

**Fix.** For `reuse`, a hung node's ideal is its setting, and the others share the rest. The scores keep the old ideal.
Calling a hang unhealthy time for every job would be simpler, but would also excuse watts that are free.

**Test:** `TestAHungNodesWattsAreNotOwedToOthers`. It also shows that the rest is still owed, and that the excuse ends with the hang.

**Cost.** The audit asks less while a hung node is above its ideal, and more while it is under it. Only a hang counts: a node that keeps its setting through a cut, a kill or a pause is judged as before.
