# A root that died in an upgrade stopped all bills

**Found by** a model that read the code while it fixed [the case with `--without`](dead-root-stops-all-bills.md).

**Cause.** Bills need format 4, and the switch from 0.3.0's format waited for every root that nobody had given up.

**Fix.** The manual upgrades the managers after the roots. So once every enclave has a new manager, the switch no longer waits for a root that has been silent for 5 s. A root that runs the old version still holds it up.
Nothing is billed before the managers are new in any case. From 0.4.0 the wait costs no bills, and stays as it was.

**Rejected,** by reasoning. A timeout alone would end the way back while an operator is still trying the new roots. Asking the agents after the switch reaches back only as far as they remember.

**Cost.** That root can return only with the new version, and going back then needs the backup.

**Test.** `TestADeadRootHoldsBillsUpOnlyUntilTheManagersAreUpgraded` and `TestTheRunningFormatLeavesOutOnlyAReplicaThatStaysSilent`; on real processes `dead-root-in-upgrade-stops-bills`.
