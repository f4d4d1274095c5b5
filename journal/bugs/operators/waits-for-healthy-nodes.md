# A cap was said to wait for nodes that had long made room

**Found by** an independent test of the core, by a model (`faults/operators/waits-for-healthy-nodes.sh`).

**How it showed.** A lowering waited for two devices that ignore their grants. Half of the time, `status` named whole enclaves of sound nodes too.

**Cause.** It named every enclave that held more than its offer, as any later rebalance makes one do.

**Fix.** Enclaves are named only while the ledger does not fit that cap, limit or ramp.

**Test.** `TestACapThatTheLedgerFitsWaitsOnlyForDevicesThatIgnoreTheirGrants`.
