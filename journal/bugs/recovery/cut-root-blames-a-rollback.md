# A follower that was cut off blamed a rollback

**Found by** an independent test of cuts, by a model.

**How it showed.** Cut from its leader, it said that a disk was rolled back, though none was (`faults/recovery/cut-root-blames-a-rollback.sh`).

**Cause.** A manager told it of entries that were newer than its reports from the other roots.

**Fix.** It names a rollback only once it has heard of no new entry for a second and, if a root is missing, some root has restarted. Otherwise it advises checking the network.

**Cost.** A true rollback is named up to 1 s later.

**Tests.** `TestAFollowerThatIsCutOffFromItsLeaderBlamesNoDisk`.
