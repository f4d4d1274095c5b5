# A restarted agent followed the cluster that a restore had replaced

**Found by** a model, by reading the fix in [journal/bugs/recovery/old-cluster-returns.md](old-cluster-returns.md). It was then shown on real processes.

**How it showed.** A cluster with a cap of 190 kW was restored with 100 kW. The old roots and their manager came back elsewhere, the new manager was paused, and the
agents restarted. The settings passed 100 kW (`faults/recovery/restarted-agent-old-cluster.sh`). By reading, an old cluster with an epoch in the future needed no restart for that.

**Cause.** Only the order of epochs told an agent which cluster was its own. A new run knows no epoch, and a wrong clock reverses the order.

**Fix.** The roots in the agent's cluster file decide (`node/agent/epoch.go`). A call names its manager's leader, and the agent takes up a new epoch at once if that is one of
its roots. Otherwise its next announcement asks them, and any that has the epoch says so. That is for managers that know the roots by other addresses, and for older managers.

**Options that lost.** An epoch in the device would be lost at a reboot, would need room in real hardware, and would not stop a higher one. An old cluster that stops when it
hears of a later epoch must first hear of it, and one node's key could stop any cluster. Asking the roots at every start would cost a lease to each agent that restarts while it cannot reach them.

**Tests.** `TestAReplacedClusterIsNotFollowedWhateverTheEpochs`, `TestAnEpochFromAnUnlistedLeaderIsFollowedOnceARootConfirmsIt` and `TestARootConfirmsOnlyItsOwnEpochToAnAgent`.

**Cost.** Seven bytes in a call over IPv4. Where the agent must ask, a restart is served up to 1.5 s later, and only if a root answers. A new agent stays at its floor while its
manager and the roots are both of 0.2.0.

**Left.** An old cluster that comes back with a majority, and with a root at an address that the agent's file still lists, passes for the agent's own.
