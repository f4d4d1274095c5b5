# Switching watched nodes off ended a left hall's watching

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** After `node off` and `node on`, the site called 295 kW enforced while 324 kW were drawn (`switched-off-nodes-end-watching`).

**Cause.** A hall that has left says no more once it has no watched node, and it counted only those that were on.

**Fix.** It also counts those that are off.

**Test.** `TestAWatchedNodeThatIsOffIsNotTakenForCapped`.
