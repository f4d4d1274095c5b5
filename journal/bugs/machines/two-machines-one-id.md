# Two machines with one ID counted as one, and one machine on two networks as two

**Found by** the project's own journal, and by an independent test, by a model.

**How it showed.** Eight running machines were copied with their devices, and the copies started at another address. The settings came to 129.5 kW under a cap of
120 kW, "enforced". With one root on IPv6 and two on IPv4, a node that rebooted under a new leader became its own twin, and had its floor reserved twice.

**Cause.** A known ID at a new address was always taken for a move. A new ID was taken for a reboot only at the address that the last leader had seen.

**Fix.** `root/addresses.go`. The leader probes the former address before it believes a move. If another run of an agent answers there, the newcomer is told to
take another ID, and is then an ordinary twin. Each root also remembers where it has seen each node, and a new leader corrects the address before it judges a new ID.

**What the first fix missed.** A model found it by reading. A copy that was first heard while its original was silent became the node. The original had had grants, so it refused to take
another ID, and its floor was never reserved again. Now whichever run the leader names gives way. An independent test, by a model, met the same after a restore (`faults/machines/copy-during-restore.sh`).

That test also gave one of the two machines an agent of 0.2.0, which neither echoes a probe nor takes another ID (`faults/machines/copy-with-old-agent.sh`). Such an original now counts as alive once it has answered
twice, and such a copy is recorded under an ID of the leader's making (`TestACopyIsCountedThoughAgentsAreOfTheLastRelease`).

A further test found two faults beside that. A manager switched between the runs of an original and its copy, and renewed both from one account (`faults/machines/copy-and-original-both-served.sh`). While one run
is heard, it now takes another only from the roots' address for the node (`TestOfTwoLiveRunsOnlyTheListedOneIsServed`). And a copy under a made-up ID was never noted as heard, so `node off --spare` was saved while it ran (`faults/machines/old-copy-said-off.sh`).

**An option that lost.** The leader could record every copy under an ID of its own making. Managers check the ID in each report, so the copy could never have taken over.

**Tests.** `root/addresses_test.go`, `TestTheRunThatIsToldSoTakesAnotherIDEvenIfItHasHadGrants`, and `faults/machines/copied-machine.sh`, `copy-of-silent-machine.sh` and `own-twin-by-family.sh`.

**Cost.** The roots learn a node's new IP address a third of a second later. Announcements gain the agent's run, and probes a flag. A copy that is first heard while its original is
silent counts as a move until the original is heard again. [A later fix](copy-of-machine-cut-from-roots.md) covers an original that the roots cannot reach, and two agents of 0.2.0. A leader that has restarted since a node last announced itself does not know its own view of that address.
