# Another meter's readings replaced a load that stood

**Found by** an independent test of the clients, by a model.

**How it showed.** While the machine did not fit its ceiling, the 256th later reading of any load marked a new load as replaced, in the history too.

**Cause.** The list of unmet readings made room by calling its oldest replaced.

**Fix.** It drops the oldest that is not in the history, which then answers "forgotten".

**Tests.** `TestOtherMetersReadingsReplaceNoLoad` and `faults/enforced/load-replaced-by-crowd.sh`.

**Cost.** None.
