# A hall borrowed from a site that was rolled back past a change of its roots

**Found by** an independent test of the fixes to the roots, by a model (`hall-follows-a-rolled-back-site`). The hall drew 180 kW after a cap of 120 kW was enforced.

**Cause.** The hall's log had the version of the site's list of roots, but used it only to take later lists. An offer did not say which list its sender had.

**Fix.** It does now, and a hall ignores one from an older list of the same epoch.

**Cost.** 16 bytes in an offer. A hall that has not heard of the change, or runs 0.6.0, still follows such roots.

**Test.** `TestAHallBorrowsNothingFromOlderRootsThanItKnows`.
