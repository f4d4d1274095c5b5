# A start's preview left the job on its old nodes

**Found by** an independent test of the clients, by a model.

**How it showed.** A running job was announced again on other nodes. The dry run listed it twice, and gave another job 33.6 kW where it got 51.3 (`replaced-start-preview`).

**Cause.** The preview changed only the nodes that the start named.

**Fix.** It first takes the job from all nodes, as an end does.

**Test.** `TestAStartsPreviewTakesTheJobFromItsOldNodes`, seen to fail.

**Cost.** None.
