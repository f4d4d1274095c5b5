# A hall parted before its sensors had shown the cut

**Found by** an independent test of halls, by a model (`hall-parts-before-its-sensors`). Its devices were stuck, and the site called 295 kW enforced while 337 were drawn.

**Cause.** [The earlier fix](left-hall-disobeys-for-ever.md) waited only for overdraws that were on record. A stuck device acknowledges a cut, and its sensor objects later.

**Fix.** Once the loan is back, the hall asks its sensors, as it does for the site's lowerings, and parts only on their word.

**Test.** `TestAHallDoesNotPartBeforeItsSensorsShowTheCut`.
