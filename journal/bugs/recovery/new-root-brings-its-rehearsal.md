# A new root's machine brought its rehearsal along

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** After `root add` of a machine on which a rehearsal still ran, the nodes followed that: 198 kW under a cap of 120 kW (`faults/recovery/new-root-brings-its-rehearsal.sh`).

**Cause.** An invited address is on the list at once, and [a later epoch with one of the listed roots is believed](../../roots-directory.md).

**Fix.** The leader first asks the address, and refuses it if another cluster with the same keys answers.

**Cost.** `root add` takes a second longer if the machine is silent.

**Left.** A rehearsal that the leader cannot reach in that second, or that starts afterwards, runs on one of today's roots. It passes for a restore.

**Test.** `TestAnAddressWithARehearsalCannotBeAdded`.
