# A maximum was enforced over a quarantine

**Found by** an independent test of the core, by a model.

**How it showed.** `node set --max 2kW` and `job set --max 2kW` were called enforced in 24 ms, on idle devices that were known to be stuck at 3.1 kW.

**Cause.** Such a change waited only for nodes that were above their settings at that moment, and an idle sensor confirms any maximum.

**Fix.** It also waits for each quarantined node whose device can draw more than the maximum.

**Cost.** Such a change waits for a load or for `node clear`.

**Tests.** `TestALowerMaximumIsNotEnforcedOverAQuarantine`; script `maximum-enforced-over-a-quarantine`.
