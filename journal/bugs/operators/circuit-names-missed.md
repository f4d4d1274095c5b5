# A circuit's name did not always stand for its nodes

Found by an independent test of circuits, by a model.

**How it showed.** After one of its nodes was removed, a rack's name was refused (`removed-node-spoils-circuit-name`). `slurm on rack2` reserved nothing and succeeded, so the settings reached 153.6 kW under 120 (`slurm-on-ignores-circuit`). An unquoted `rack1,rack2` in an import lost rack2 (`import-drops-spilled-circuit`).

**Cause.** A circuit keeps the names of removed nodes. The other two places compared names only with those of nodes.

**Fix.** Removed nodes are left out, except when defining another circuit. Power saving asks the roots about each name that is no node's. A cell beside the nodes is refused if it names a circuit apart from the row's own, so a column of parents still passes.

**Test.** `edits_test.go` in `apiserver`, and `TestASpilledCircuitIsNoticed`.

**Cost.** In a cluster with circuits, power saving makes one more call for each node that is not registered.

**What the first fix broke.** It also hid removed nodes from searches, `node list` and `node off`, which take them (`circuit-name-hides-removed-node`). They are now left out only where they would be refused. An independent test of the fix, by a model, found that.
