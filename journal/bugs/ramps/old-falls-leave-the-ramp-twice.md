# Old falls came off a ramp a second time

**Found by** an independent test of the [fix for waits at barriers](ramp-wears-a-steady-parallel-job-down.md), by a model. That fix caused it.

**How it showed.** A job's nodes finished two at a time, and its last 16 together. A steady job beside it was then cut from 3,000 to 2,330 W a node, far under the cap.

**Cause.** A fall that is too small for a dip of its job waits to be noted, and meanwhile the ramp follows the node's want down. The job's next dip noted all such falls from their first height.

**Fix.** A fall is noted from no higher than the node's present setting.

**Tests.** `TestAnOldFallDoesNotLeaveTheRampAgainWhenItsJobDips`, and the script `old-falls-leave-the-ramp-twice`.
