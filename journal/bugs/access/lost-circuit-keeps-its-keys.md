# A lost circuit's revoked keys work until it is added again (open)

**Found by** an independent test of revocations, by a model.

**How it shows.** A restore loses a circuit and the revocation of its keys. The admin repeats `node revoke-key rack7`, is told to add the circuit, and confirms without doing so. The keys get leases (`lost-circuit-keeps-its-keys`).

**Cause.** The circuit's members were only in the lost log. Two clusters that gave `rack7` different nodes have the same backup, so the name cannot tell the roots which keys to end.

| Option | Verdict |
|---|---|
| End the keys once the circuit is added | [Built](repeated-revocation-misses-circuit.md) |
| Refuse an unknown name | It was so at first, and then [a lost node's key could not be revoked](revocation-cannot-be-repeated.md) |
| Refuse `confirm` while a revoked name is unknown | Not built. A machine that has left for good is such a name too, so the manual's steps would leave every node at its floor |

**What avoids it.** Name the nodes, or add the circuit before `confirm`.
