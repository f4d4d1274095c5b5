# A hall that had left put an overdraw on its site's record for good

Found by an independent test of the fixes of halls, by a model.

**How it showed.** A device overdrew just as the hall's last watched node was capped. The site then enforced nothing (`parted-hall-disobeys-for-ever`).

**Cause.** The fix of `left-hall-stays-watched` has such a hall go on reporting, and the site keeps its last word.

**Fix.** It reports no overdraws, like any hall that has left.

**Test.** `TestAClusterThatStillTellsOfWatchedNodesHasLeft`.

**Cost.** None.

The same test found that such a hall [called its nodes capped before their sensors did](parted-hall-skips-its-sensors.md). A plain leaving was also reported as a lost link (`leaving-hall-blames-its-link`, `TestAHallThatLeavesTellsOfNoLostLink`).
