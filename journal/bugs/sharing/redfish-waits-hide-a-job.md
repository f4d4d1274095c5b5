# On `redfish`, waits at barriers hid a small job's hunger

A high job of 12 nodes started on unequal settings, and lost over four fifths of its work. It was found by a study of why `reuse` breaks, by a model.

**Cause.** Its nodes waited for the lowest, and so read low. The forecast took their mean for its demand.

**Fix.** A job with a node that is held far under the others counts as pinned, and a node counts as held while it is within its job's scatter of its bound. A small job's guess goes nearly to the top of its range.
Over 15 variants in the model, the job lost 60% before and 15% after, and 14 broke `reuse` before and none after.

**Test.** `TestBudgetedNodesGetTheirWattsInTime`, and the script `redfish-waits-hide-a-small-job`.
