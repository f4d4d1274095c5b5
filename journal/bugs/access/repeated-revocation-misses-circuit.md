# A repeated revocation took a lost circuit for a node

**Found by** an independent test of access, by a model.

**How it showed.** After a restore, `node revoke-key rack7` said only "enforced", and the rack's old keys got leases (`faults/access/repeated-revocation-misses-circuit.sh`).

**Cause.** While keys are in doubt, an unknown name counts as that of a lost node.

**Fix.** The answer and its dry run name what is unknown, and say what to do for a circuit.

**What lost.** A refusal would leave the keys of lost nodes valid. Nothing in a backup tells the two kinds of name apart.

**Tests.** `TestARepeatedRevocationSaysWhichNamesAreUnknown`.
