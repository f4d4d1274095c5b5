# Swings hid that a slow meter read under its nodes

**Found by** seed 180500900163.

**How it showed.** A meter of 15 s samples began to read about 20 kW under its nodes, and was believed for four readings. The load then left 19.8 kW for other loads of 20 kW.

**Cause.** A reading was held only against the lowest second that it may cover. Each of the four had a dip in or near it, first from a cap and then from a job.

**Fix.** A reading that is a mean is also held against the nodes' mean, wherever it is dated. The allowance is for what a swing can move across its ends, and for what the sensors may miss. For a quick meter that is more than the whole swing, so nothing changes there.

**Cost.** None.

**Test.** `TestASlowMeterIsCaughtUnderNodesThatDipInEachOfItsReadings`.
