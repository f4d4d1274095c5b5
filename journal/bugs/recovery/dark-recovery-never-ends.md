# A recovery never ended while all nodes were dark

**Found by** an independent test, by a model.

**How it showed.** The roots were restored with no node powered, and the operator said `node off` for all, as `status` advised. No `node on` was ever
enforced after that, so by the manual no node could be powered.

**Cause.** The wait for unknown machines began only once an agent had been heard, since roots that are cut off learn nothing by waiting.

**Fix.** It also begins once no floor is reserved, which takes an operator's word that every known machine is off. The warning says what the wait needs.

**Tests.** `TestARecoveryEndsOnceEveryNodeIsSaidToBeOff`, and `faults/recovery/dark-restore-deadlock.sh`.
