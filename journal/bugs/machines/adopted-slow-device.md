# A slow device's watts were reused before it had settled

**Found by** an independent test of the leases, by a model.

**How it showed.** Nodes whose devices settle in 2 s were powered first and added afterwards. When their manager was cut off, the machine drew 358 kW under a cap of 275.

**Cause.** An enclave's longest `settle` was updated when a node joined, which was before the node took over the stray's hardware. A handover had the same order.

**Fix.** `adopt` updates it too.

**Tests.** `TestAnEnclaveWaitsOutTheSlowDeviceOfAMachineThatItTakesOver` and `faults/machines/adopted-slow-device.sh`.

**Cost.** None. An enclave that has the wrong figure from an old log gets the right one when its agents announce their new version.
