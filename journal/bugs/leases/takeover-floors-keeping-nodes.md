# A takeover floored nodes that keep their settings

**Found by** an independent test of the real programs, by a model.

**How it showed.** A job's priority was raised during a takeover. The successor cut 63 healthy nodes from 160 kW to 78 kW.

**Cause.** The successor took any unconfirmed terms to mean that the node's kept setting was reserved as a floor. It left the claim in its reserve too, and so counted it twice.

**Fix.** The roster says how much is reserved as the floor. Only a claim within that stays out of the reserve. Under an older root, which does not say, the cautious count remains.

**Tests.** `TestAKeptSettingComesOutOfTheReserveUnlessItIsReservedAsAFloor`; script `takeover-floors-keeping-nodes`.
