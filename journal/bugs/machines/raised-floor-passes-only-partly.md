# Under a raised floor a sound node passed only partly

**Found by** an independent test of recent fixes, by a model.

**How it showed.** With a floor of 2 kW, a node under a full load never passed in full.

**Cause.** Its processors' step was 17 W, which is less than their sensors' stated noise.

**Fix.** A draw that goes three quarters of a step's way follows it, whatever the noise.

**Cost.** Where a sensor's real noise is as large as the step, it can pass for following.

**Tests.** `TestASoundPartPassesThoughItsLoadDipsOrItsStepIsSmall`; script `raised-floor-passes-only-partly`.
