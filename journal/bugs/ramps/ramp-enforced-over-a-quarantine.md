# A ramp was called enforced over devices in quarantine

**Found by** an independent test of quarantines, by a model.

**Cause.** A new ramp waited for overdrawn devices only. One in quarantine is trusted no more, and may jump to its highest setting.

**Fix.** The ramp waits for both, and names them.

**Cost.** `ramp set` stays pending until they pass a test or are cleared. The ramp applies to all other nodes meanwhile.

**Test.** `TestARampWaitsForDevicesInQuarantine`.
