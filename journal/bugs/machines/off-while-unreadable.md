# `node off` freed the floors of agents that the roots could not read

**Found by** an independent test of the operator's tools, by a model, for agents of 0.1.0. The project's own journal had the case of an ended key.

**How it showed.** During an upgrade, `slurm off` was accepted for 32 running nodes that `status` named in `version_mismatch`. The settings came to
288 kW under a cap of 250 kW, "enforced". `node off` did the same after `node revoke-key`.

**Cause.** A datagram of another version was dropped before the root saw it, and an announcement under an ended key was dropped before it was
noted. The leader took what it had thrown away for silence.

**Fix.** Any authentic datagram shows that a machine runs (`root/overheard.go`). It refuses `node off`. If no floor is reserved under its name,
the highest setting is, which also lets a recovery count unknown agents of 0.1.0.

Noting those datagrams is not enough. Such an agent answers no probe, and sends nothing for 6 s after its last grant. So it counts as heard for
13 s, which is three announcements, and silence is believed only 15 s after a key has ended or the root has started.

A thief must not hold floors for good. An ended key therefore counts neither against `node off --spare` nor under a name that is not registered.

**Tests.** `root/overheard_test.go`, where `TestANodeIsNotOffWhileAnAgentOfAnotherVersionSends` has the older agent, and `faults/access/revoked-node-off.sh`.

**Cost.** `node off` for such a node takes up to 15 s longer. A stolen key can hold its own node's floor until an admin removes the node.
