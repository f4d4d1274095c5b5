# On `redfish`, a small job's raise came in pieces over 33 s

Eight nodes began work unannounced, while a low job elsewhere had all the watts. It was found by a study of why `reuse` breaks, by a model.

**Cause.** Each of the low job's nodes priced its own small cut, so they were cut a few at a time.

**Fix.** A job's nodes are priced alike and cut together. A cut that leaves no write for another takes 1% of the range more, for a node whose want rises a beat later.

**Test.** `TestBudgetedNodesGetTheirWattsInTime`, and the script `redfish-raise-comes-in-pieces`.
