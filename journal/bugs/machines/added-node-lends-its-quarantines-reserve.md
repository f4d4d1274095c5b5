# An added node lent its quarantine's reserve

**Found by** an independent test of real machines, by a model.

**How it showed.** 16 quarantined nodes were removed and added again while a roster was lost. Their manager gave their reserve to other nodes.

**Cause.** Only one of the ways by which a reserve reaches an enclave made its offer wait for the roster.

**Fix.** Every offer waits for the roster while a reserve is [unconfirmed](../../confirmed-reserves.md), however it came.

**Cost.** A lost roster holds up such an enclave's grants until it is sent again.

**Tests.** `TestAQuarantinesReserveFollowsItsNode`; script `added-node-lends-its-quarantines-reserve`.
