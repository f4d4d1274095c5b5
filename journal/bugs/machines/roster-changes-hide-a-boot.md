# Changes of a roster hid a DaemonSet's silent node

**Found by** a reading of the code, by a model.

**How it showed.** In the simulator, a maximum in the same enclave changed every 40 ms. The silent node was never counted as booting.

**Cause.** Only readings of the newest roster were looked at, and each was overtaken by the next change.

**Fix.** Any complete readings of the same members count, since they show who answers.

**Cost.** None.

**Tests.** `TestChangesOfTheRosterHideNoUngatedNodesSilence`.
