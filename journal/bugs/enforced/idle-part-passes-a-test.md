# A node passed its test while one of its GPUs was idle

**Found by** an independent test on mock GPUs, by a model.

**How it showed.** `node test` said "passed" and exited 0 for a node of four GPUs and a package, though one GPU drew 60 W throughout. That GPU could have ignored its limit.

**Cause.** The agent judges the node's sum, and the busy parts alone hold that at the setting. The guard tried single parts only after it had caught them.

**Fix.** Each of a guard's readings says whether some part is not held at its limit. A test that ends on such a reading is reported as `partly` passed, and the command exits 5.

**Not chosen.** The test could wait until every part is held. But it keeps the node at an eighth of its range, so after `node test --no-wait` a job that uses only the GPUs would stay there until it ends.

**Left.** The agent keeps the mark, so it is gone once that restarts. A guard of 0.5.0 does not give it.

**Tests.** `TestAReadingSaysWhetherEveryPartIsHeldAtItsLimit`, `TestATestIsOnlyPartlyPassedWhileAPartIsIdle`, `TestANodeWithAnUntestedPartHasNotPassed`; script `idle-part-passes-a-test`.
