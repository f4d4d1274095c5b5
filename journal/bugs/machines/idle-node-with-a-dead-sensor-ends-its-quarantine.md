# An idle node with a dead sensor ended its quarantine

**Found by** an independent test of real machines, by a model.

**How it showed.** A GPU hung, and only the node's meter showed it. The idle node passed its test, and the next job passed the cap.

**Cause.** The unknown demand of the part with no sensor was added to the draw, which so seemed to be at the setting.

**Fix.** Only a part's own sensor can show it following its limit. The guard blames what only the meter shows on the parts that have no reading. If it blames none, all parts must pass.

**Cost.** Such a quarantine lasts until the sensor works again, the machine reboots, or an operator clears it.

**Tests.** `TestWhatOnlyTheMeterShowsIsBlamedOnThePartsWithNoSensor`, `TestAQuarantineAwaitsEveryPartIfNoneIsNamed`; script `idle-node-with-a-dead-sensor-ends-its-quarantine`.
