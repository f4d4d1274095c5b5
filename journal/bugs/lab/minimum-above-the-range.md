# The ideal counted a minimum that no node could take

**Found by** seed 200008000157, which missed `reuse` on ideal devices whose settings stood still. A job had a minimum of 5,564 W on a node that takes 3,100 W, and the minimums did not fit.

**Cause.** Minimums give way by the same fraction. The cluster counts each only up to its node's highest setting, and so did one of the simulator's two rules.
The other rule, and the auditor, took the fraction of the whole figure. A run that was right then broke `reuse`.

**Fix.** Both count a minimum as the cluster does. Changing the cluster instead would let a job gain watts by naming more than it can draw.

**Test.** `TestTheAuditCountsAMinimumOnlyUpToItsNodesHighestSetting`.
