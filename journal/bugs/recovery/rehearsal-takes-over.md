# A rehearsed restore took over the machine, and a real one could lose to it

**Found by** an earlier check by a model, and the project's own journal.

**How it showed.** A restore on spare machines sent production's nodes to their floors until their agents were restarted. After a restore with clocks
an hour ahead, no later restore ever got a node back.

**Cause.** The backup has the agents' addresses, so the rehearsal's manager called them, under a higher epoch. Agents and managers then refused
every lower epoch for as long as they ran, and an epoch is one root's wall clock.

**Fix.** After a recovery, rosters and probes leave out a machine's address until it has announced itself to these roots (`State.MayCall`). [A later fix](../machines/copy-in-a-recovery.md) does probe that address, when the machine's ID is heard at another.
An agent announces itself only to the roots in its own cluster file.

A fence matters only while a lease that it keeps out can be live. So an agent that has had no call or grant for 6 s answers a lower epoch,
and a manager whose leader has been silent for a root's term begins a new run for one.

**An option that lost.** The roots could go above the highest epoch that agents tell of. One stolen key could then raise the epoch without end.

**Tests.** `TestARestoredClusterReachesOnlyAgentsThatHaveAnnouncedThemselves`, `TestARestoreWithALowerEpochTakesOver`, and `faults/recovery/restore-drill.sh`
and `restore-epoch.sh`.

**Cost.** None in time: a node was not served before its announcement anyway. Revisions from under the clocks that were ahead read as not yet reached, and not as lost.

**What the first fix missed.** An independent test, by a model, restored one backup twice with clocks behind its epoch. Both restores took that epoch plus one, so the
second met the first one's fences and never ended. Such an epoch now rises with the clock too (`TestTwoRestoresDifferThoughTheClockIsBehindTheBackup`, `faults/recovery/restore-same-epoch.sh`).
