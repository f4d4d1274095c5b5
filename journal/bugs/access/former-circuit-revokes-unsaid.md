# The revoked name of a lost circuit passed for a node's

**Found by** an independent test of revocations, by a model.

**How it showed.** The name had been revoked after a restore. Once the circuit had been added and removed, `node revoke-key` said "enforced" and ended no key (`former-circuit-revokes-unsaid`).
Before it was added, `node rotate-key` printed a key for the name, and cancelled the revocation.

**Cause.** The revocation leaves a key's record under the name, and any record passed for a removed node's.

**Fix.** The record says when a circuit has taken the name, and then shows no node. Deleting it would revive the key of a lost node of the same name. A rotation is refused while the name is nobody's.

**Cost.** A lost node whose key was revoked must be added before it gets a new key.

**Test.** `TestTheNameOfALostCircuitNeverPassesForANodes`.
