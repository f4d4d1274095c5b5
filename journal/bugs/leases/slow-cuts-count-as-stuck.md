# Every cut of a `redfish` device counted as stuck

Plots of single runs showed whole jobs falling to their floors while watts were plentiful. We had blamed the estimator for the device's poor scores.

Under a hold, watts count as stuck once their lease has run out, and the other nodes are cut to make room. A lease lasts 2.8 s, and a sound cut of this device takes 8 s.
So each cut brought cuts for others, and those brought more. Now a slow device is not stuck while it answers, and its setting fits or has had no time to fall.

A node's wait for a cut also counted from an earlier grant of a floor, even after it had acknowledged that. So the first cuts after a start seemed late.

With both mended, six machines of synchronous jobs lost 13.2% of their work in place of 21.7, and eleven shapes misplaced 4.7% in place of 5.2. No release had this device.

**Tests.** `TestOnlyALateCutOfASlowDeviceCostsTheOthers` and `TestACutBehindAFloorHasItsOwnTimeToSettle`.
