# On `redfish`, one guess at a pinned job was too high or too low

A job on three quarters of a machine was pinned beside a low job. Too large a raise took 13 s to undo, and too small a one left no time for another. It was found by a study of why `reuse` breaks, by a model.

**Cause.** All its nodes were raised at once, so the first reading that showed its demand came after the watts had been spent.

**Fix.** The others are cut for the whole guess. One node in eight gets it, and the rest get a small step. The watts that are left have settled, so they reach either side in one write.
Of 15 variants in the model, 5 broke `reuse` before and none after.

**Test.** `TestBudgetedNodesGetTheirWattsInTime`, and the scripts `redfish-breaks-reuse` and `redfish-one-guess-for-a-pinned-job`.

**Since then,** the steps have changed, for [parallel](redfish-scouts-wait.md) and [partly pinned](redfish-partly-pinned.md) jobs.
