# An uncapped package passed for a broken sensor

**Found by** an independent test of the real programs, by a model.

**How it showed.** Firmware turned a RAPL limit off. Two nodes drew 413 W under an enforced 330 W.

**Cause.** The guard reported what the package could draw, which was over twice the node's highest setting. The agent excused that as a broken sensor.

**Fix.** A reading says when it comes from a stuck limit, and the agent then believes it at any size.

**Tests.** `TestALimitThatIsStuckFarTooHighIsNoBrokenSensor`; script `uncapped-package-passes-for-a-broken-sensor`.
