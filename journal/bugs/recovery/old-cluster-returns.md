# A cluster that a restore had replaced took the nodes back

**Found by** a model, by reading the fix in [journal/bugs/recovery/rehearsal-takes-over.md](rehearsal-takes-over.md). It was then shown on real processes.

**How it showed.** A cluster with a cap of 190 kW was restored with 100 kW. The old roots and their manager came back, and the new manager was paused.
After 6 s the settings were 190 kW (`faults/recovery/old-cluster-returns.sh`).

**Cause.** Agents and managers followed any lower epoch after a silence, so that one recovery under a wrong clock would not shut out all later ones.

**Fix.** They do so only while their own epoch lies ahead of the caller's roots' time (`Fence.Misdated`). Welcomes and calls carry that time. An epoch that a
right clock made is in the past for every cluster that returns.

**What the first fix missed.** An independent test, by a model, gave the root that led a restore a wrong clock. The epoch came from that clock alone, and was judged by the majority's.
A slow one left every node at its floor for good, and a fast one let the old cluster back in. Epochs now come from the majority's time too
(`TestAnEpochGoesByTheMajoritysClocks`, `faults/recovery/slow-clock-restore-floors.sh` and `fast-clock-old-cluster.sh`).

**An option that lost.** An agent could remember the epochs that it has left. But a restore on other machines means a new cluster file, and so a restart of every agent.

**Tests.** `TestALowerEpochIsFollowedOnlyIfTheHigherOneLiesAhead`, and its like for managers. `TestARestoreWithALowerEpochTakesOver` now takes its epochs from the simulator's wall clock.

**Cost.** Five bytes in a welcome and in a call. An agent that is out of reach from a misdated recovery until its date has passed needed [another fix](agent-misses-misdated-recovery.md).
An agent that has just started knows no epoch: see [journal/bugs/recovery/restarted-agent-old-cluster.md](restarted-agent-old-cluster.md).
