# A repeated revocation took a lost circuit for a node

**Found by** an independent test of access, by a model.

**How it showed.** After a restore, `node revoke-key rack7` said only "enforced", and the rack's old keys got leases (`faults/access/repeated-revocation-misses-circuit.sh`).

**Cause.** While keys are in doubt, an unknown name counts as that of a lost node.

**A first attempt** only named the unknown name in the answer. The keys still got leases once the circuit was added again.

**Fix.** The roots remember that the name was unknown. When a circuit of that name is added or imported, its nodes' keys end, but for any that were issued since.

**What lost.** A refusal would leave the keys of lost nodes valid. Nothing in a backup tells the two kinds of name apart.

**Left.** Until the circuit is added, nothing says which nodes it had. The answer asks for that.

**Tests.** `TestARevocationOfALostCircuitEndsItsKeysOnceItIsAddedAgain` and `TestARepeatedRevocationSaysWhichNamesAreUnknown`.
