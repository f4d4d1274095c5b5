# A site missed floors that were found beside held watts

**Found by** an independent test of halls, by a model (`site-misses-floors-beside-held-watts`). It called 270 kW enforced over settings of 298.

**Cause.** Silent nodes held the whole base, and others were then found at their floors. The floors alone fitted the base, and a summary can only lower what the site holds.

**Fix.** A hall that finds floors is unsettled until its leases fit again. Meanwhile it reports all that its nodes may have, as a joining hall does, and the site is `over` unless it has room. If the hall falls silent, that figure lapses with its leases and holds. Raising the hall's account from a summary was not chosen, since the ledger's safety rests on summaries only lowering.

**Cost.** A few more entries at both levels for each finding. A full site is `over` until the hall has made room.

**Test.** `TestSiteCountsFloorsThatAreFoundBesideHeldWatts`.
