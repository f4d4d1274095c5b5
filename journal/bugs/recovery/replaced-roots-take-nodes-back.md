# Replaced roots took restarted agents back

**Found by** an independent test of recoveries, by a model.

**How it showed.** A cluster was restored with 100 kW on one of its machines and two new ones. The other two old roots returned, the agents restarted, and had 190 kW (`faults/recovery/replaced-roots-take-nodes-back.sh`).

**Cause.** An agent forgot its epoch at a restart, and the old roots were still in its file. [An earlier fix](restarted-agent-old-cluster.md) had left that case.

**Fix.** Agents and managers keep their last epoch in their caches (`lease.Memory`), and follow no earlier one unless theirs is misdated.

**What lost, and wrong guesses.** Starting with that epoch as the fence would have let the old cluster skip the question to the roots. A memory that outlasts an edit of the roots would strand a machine that had served in a rehearsal.

**Cost.** Going back on purpose to the disks from before a restore needs empty caches. So does an agent that was away from a misdated recovery until that date had passed, for which a restart used to do.

**Tests.** `TestARestartedAgentDoesNotGoBackToReplacedRootsInItsFile`, its like for managers, and `TestAnEpochIsRememberedUnderItsKey`.

**Left.** A node with no disk forgets at a reboot.
