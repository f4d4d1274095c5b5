# A site took its sensors' error for a broken limit

**Found by** an independent test of halls, by a model (`site-proof-blames-sensor-bias`). It counted 29 s of 32 as over, and the hall none.

**Cause.** The allowance comes from a cluster's own nodes, and a site has none.

**Fix.** Each hall's [census](silent-halls-nodes-vanish.md) has the error of its poorest sensor.

**Test.** `TestASitesNewLeaderKnowsASilentHallsNodesAndSensors`.
