# A watched node that was never heard counted at its floor once it was to enforce

**Found by** an independent test of real nodes, by a model.

**Seen.** Limits of 8 kW stood under an "enforced" 6 kW.

**Cause.** Only a node with reported hardware waited for its sensor at the end of watching.

**Fix.** Watching sets [one stored fact](../../unlimited-machines.md), whether or not the node was heard.

**Cost.** Other nodes are cut for a dead node of a pilot until it is said to be off.

**Tests.** `TestNoRequestFreesTheRangeOfAMachineThatMayHaveNoLimit`, and the script `unheard-watched-node-is-enforced-over`.
