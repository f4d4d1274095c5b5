# `node off` left a BMC's node quarantined

**Found by** an independent test of BMCs, by a model.

**How it showed.** A quarantined node was powered down, switched off, mended and switched on. It was quarantined again, and 1.9 kW stayed reserved.

**Cause.** Its agent runs on another machine, and so remembered the quarantine.

**Fix.** `node off` counts as a clearing, of which the agent is told.

**Cost.** None.

**Tests.** `TestSwitchingANodeOffEndsItsQuarantineButNotItsTest`; script `node-off-leaves-a-bmc-quarantined`.
