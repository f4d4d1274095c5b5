# `why` advised a higher floor during a recovery

**Found by** `TestARecoverySaysWhatItWaitsFor`, which began to fail once the estimator was replaced.

**How it showed.** A recovery held a node at its floor of 1.2 kW, and its want was 1.206 kW. `why` said "cannot tell", and that a higher floor would show more. No floor can rise in a recovery.

**Cause.** `why` looked for a cause only if the node counted as throttled, which takes a want that is clearly above the setting.

**Fix.** A recovery is the cause for every served node at its floor.

**Tests.** `TestARecoveryIsTheCauseThoughNoThrottlingIsSeen`.
