# On `redfish`, a partly pinned job got too much for too long

A noisy job that needed about an even split was raised to 80% of its range, which broke `reuse` for a low job. It was found by the author of the rules for BMCs, a model.

**Cause.** It reads just like a starved parallel job, and only wholly pinned jobs rose in stages.

**Fix.** All its nodes rise by one small step. A parallel job's draw follows that, and then it gets the rest, whose cuts have been timed to settle just then.

**Test.** `TestBudgetedNodesGetTheirWattsInTime`, and `redfish-partly-pinned-job-gets-too-much`.

**What is left.** On three quarters of a machine with a tight cap, even the least step can be more than `reuse` allows. See [steps-for-writes](../../steps-for-writes.md).
