# A split borrowed a quarantine's reserve

**Found by** an independent test of the core, by a model.

**How it showed.** Just after a split, a row's settings passed its limit by kilowatts, with its stuck devices at their highest.

**Cause.** The old manager gave the reserve to its other nodes as soon as the quarantined ones had left. The roots also raised third enclaves into it.

**Fix.** The entry that moves a node takes its reserve off the old offer, and the old manager raises nobody until it has that offer. The roots raise no other line until the new manager has [confirmed](../../confirmed-reserves.md) the reserve.

**Cost.** For a round trip after such a move, no node of the old enclave rises, and the limit is not called enforced.

**Tests.** `TestAQuarantinesReserveFollowsItsNode`, `TestALoweringTakesNothingFromAReserve`; script `split-borrows-a-quarantines-reserve`.
