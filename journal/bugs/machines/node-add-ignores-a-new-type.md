# `node add` ignored a type that was written after the roots started

**Found by** an independent test of the operator's tools, by a model (`node-add-ignores-a-new-type`). Nodes with floors of 2.5 kW were registered at 1.2, and the settings were 39.2 kW under an enforced 30.

**Cause.** The leader used the cluster file as it was at its start.

**Fix.** It reads the file again for each `node add`, and refuses the change if it cannot.

**Test.** `TestAnAddedNodeTakesATypeThatWasWrittenAfterTheRootsStarted`.
