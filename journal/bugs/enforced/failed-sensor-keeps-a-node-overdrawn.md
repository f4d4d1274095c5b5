# A failed sensor kept a node overdrawn

**Found by** an independent test of recent fixes, by a model.

**How it showed.** A node with one failed sensor was watched by mistake, and then enforced again. It stayed at its floor, and the cap was not in force.

**Cause.** No reading with a guess in it counted towards a probation.

**Fix.** A reading says which parts it covers. It counts if it covers some, and all that the high readings covered. Counting every reading was rejected, since a stuck part would be pardoned once its own sensor failed.

**Cost.** A node with no working sensor still cannot clear an overdraw.

**Tests.** `TestOnlyTheSensorsThatShowedAnOverdrawAreNeededToClearIt`; script `failed-sensor-keeps-a-node-overdrawn`.
