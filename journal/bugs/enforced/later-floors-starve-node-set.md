# A new maximum waited for later floors

**Found by** an independent test of the real programs, by a model.

**How it showed.** `node set --max` timed out after 20 s beside one `floor set` a second.

**Cause.** A node has one flag for unconfirmed terms, and the earlier change took a later one's for its own.

**Fix.** Nodes that have confirmed are dropped from the wait before a later change of nodes, and only an overdraw brings one back. Later changes of the very same node, quicker than it settles, still prolong the wait.

**Tests.** `TestAMaximumDoesNotWaitForLaterFloors`; script `later-floors-starve-node-set`.
