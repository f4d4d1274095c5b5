# A rehearsal on a retired root won after a restore or an upgrade

**Found by** an independent test of recoveries, by a model.

**How it showed.** A restore had retired a root's machine. A rehearsal there gave the nodes 190 kW under a cap of 120 kW (`faults/recovery/rehearsal-after-restore-takes-nodes.sh`), and saved a client's lowering (`rehearsal-after-restore-takes-lowering.sh`).
It also took the nodes if all roots had been exchanged under 0.4.0 (`removed-roots-become-aliases.sh`), or if the old cluster file had merely been written again (`touched-file-revives-removed-roots.sh`).

**Cause.** A restored list only added to the file's, a file with no address of the list passed for aliases, and whoever was asked was believed.

**Fix.** [A new epoch must have one of the known roots](../../roots-directory.md), whichever address it answers at. That entry has the failed attempts and the cost.

**Tests.** `TestARootThatARestoreRetiredStartsNoEpochAfterARestart`, `TestAFilesRetiredRootsAreBelievedOnlyIfTheClusterMovesBack`, `TestOnlyTheKnownListsEpochMayLead` and `TestAnAddressThatARestoreLeftOutMustShowTodaysList`.
