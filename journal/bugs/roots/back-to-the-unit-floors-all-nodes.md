# A root that went back to its unit took itself for rebooted

**Found by** an independent test of the operator's tools, by a model (`back-to-the-unit-floors-all-nodes`). With one root dead, that stopped every lease.

**Cause.** A unit and a command by hand keep the ticket in different directories.

**Fix.** The data directory notes where the last ticket was, and the next process moves it. The old one is voided first, so no stale ticket is left to vouch for an old disk. A ticket still proves itself by the boot, its file and the disk's last write.

**Test.** `TestATicketFollowsItsRootToAnotherDirectoryAndWorksOnlyThere`.
