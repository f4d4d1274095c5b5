# Roots built again from the safe copy brought back the first day's cap

**Found by** a model, by reading the code. It was then shown on real processes.

**How it showed.** The cap was lowered to 100 kW. All roots were then built again from the copy of the cluster directory, with the commands that `init` prints.
The manager and agents that ran on were leased 190 kW (`faults/recovery/rebuild-from-safe-copy.sh`).

**Cause.** All that told of an earlier cluster, the note and the marks, was on the roots' machines.

**Fix.** `root/earlier.go`. A cluster that still has the file's cap begins a recovery when a manager names another epoch, or when an agent that it has never heard says that its grants have stopped.

**What the first fix missed.** A model found both by reading. The guard ended with any operator's change, so a script that added a circuit at once got the first day's cap back
(`HOW=script` in the same fault script). And it was checked only when the recovery was proposed, so that could put aside a cap that had been saved meanwhile.

**Tests.** `TestANewClusterThatHearsOfAnEarlierOneDoesNotTrustItsFile` and `TestACapThatIsSavedAsAnEarlierClusterShowsItselfStands`.

**Cost.** Until the first `cap set`, `node off` or `node remove`, one node's key can begin that recovery once, if its agent has not been heard yet.

**Left.** If every manager has restarted, restarted agents can be leased the file's cap for the seconds until an old one is heard. If every agent has too, nothing remembers.
A revoked `admin.token` that the copy names [works again](../access/safe-copy-revives-admin.md).
