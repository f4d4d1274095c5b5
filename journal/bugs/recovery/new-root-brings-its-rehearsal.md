# A new root's machine brought its rehearsal along

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** After `root add` of a machine on which a rehearsal still ran, the nodes followed that: 198 kW under a cap of 120 kW (`faults/recovery/new-root-brings-its-rehearsal.sh`).

**Cause.** An invited address is on the list at once, and [a later epoch with one of the listed roots is believed](../../roots-directory.md).

**Fix.** The leader first asks the address, and refuses it if another cluster with the same keys answers.

**Cost.** `root add` takes a second longer if the machine is silent.

**What that missed.** A rehearsal that the leader could not reach in that second, or that started afterwards, still passed for a restore (`rehearsal-after-root-add`). The list now marks a root that has yet to catch up. Its address is asked, and shows no recovery. At first the agents were not told when that mark ended, and refused a true restore on new roots (`restore-on-added-roots-floors-nodes`, from another test).

**What that missed in turn.** The script failed once on a busy host, and the nodes followed the rehearsal. The live roots call the added machine, and a root believes a caller's word on where it has moved to.
So a rehearsed root whose fellows were slow to start called a live root in their place, and could list it. A list with one live root passes for a true restore. A caller is now believed only if it calls this root's number (`rehearsal-finds-a-live-root`, which delays the fellows).

**Tests.** `TestOnlyACallerOfThisRootIsBelievedToHaveMoved`, `TestAnAddressWithARehearsalCannotBeAdded`, `TestAnInvitedRootsMachineShowsNoRecovery` and `TestAgentsAreToldThatAnInvitedRootHasCaughtUp`.
