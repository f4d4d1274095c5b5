# A restored site lent nothing if a hall had left

**Found by** an independent test of halls, by a model.

**How it showed.** Every hall stayed at its base after the site's restore (`restored-site-waits-for-a-left-hall`). The warning advised removing the hall, which frees a base that its cluster still draws.

**Cause.** A recovery waits for each hall's word, and a cluster that had left said no more.

**Fix.** Such a cluster keeps its ticket, and repeats its last terms once a second while its cap is within them. Only a site that has not heard the hall since a recovery takes them, and with the lowest rank. That also covers a leaving after the backup. The site goes on following its roots, since an independent test moved them all and was then taken for a rehearsal (`left-hall-moves-and-site-waits`).

Believing the backup was not chosen: the hall may have joined again since, with a higher base.

**Cost.** A datagram a second to each of the site's roots, until `site leave --force`. A hall that has never joined, or that left under 0.4.0, must still be removed and added again.

**Tests.** `TestARestoredSiteLendsAgainThoughAHallHasLeft`, `TestARestoredSiteHearsAHallThatHasMovedSinceItLeft` and `TestARestoredSiteWaitsForAHallThatHasGoneBackOnItsLeaving`.
