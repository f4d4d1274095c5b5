# A lost circuit's revocation went unsaid

**Found by** an independent test of earlier fixes, by a model.

**How it showed.** After a restore had lost a circuit, a second `node revoke-key` of it said only "enforced", and ended no node's key. The preview of `circuit add` then showed no loss, and the change revoked 8 keys (`faults/access/lost-circuit-revokes-unsaid.sh`).

**Cause.** The note went only by names without a record, and the first revocation makes one. Adding the circuit had no note.

**Fix.** Every revocation, addition and import of such a name says what happens to the keys, in a preview too.

**Left.** The preview's figures leave the keys out. "Enforced" for the addition covers the circuit's limit, and not the end of the old keys' leases: `node revoke-key` afterwards waits for that.

**Test.** `TestARevocationThatAwaitsItsCircuitIsNamedUntilItIsFinished`.
