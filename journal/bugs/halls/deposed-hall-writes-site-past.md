# A deposed copy of a hall could write the site's past

**Found by** a review of [an earlier fix](second-cluster-rewrites-site-past.md), by a model.

**Cause.** A leader that the site had once answered sent its draw for good, and the site took the higher of two.

**Fix.** The draw names its leader, and the site takes it only from the one that it follows.

**Test.** `TestASiteTakesAHallsDrawOnlyFromTheLeaderThatItFollows`.
