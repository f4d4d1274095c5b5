# A rehearsed restore took the live hall's place

**Found by** an independent test of halls, by a model (`rehearsal-deposes-live-hall`). One test agent was enough. The site ignored the true hall for good, even after `site join`.

**Cause.** A restored hall spoke as soon as it had found some node, and a recovery outranks every earlier leader.

**Fix.** A restored hall speaks only once it is confirmed. The site takes no leader without a base in the place of one that it still hears. And [a later `site join`](rebuilt-hall-is-never-heard.md) outranks the rehearsal. Demanding the old roots' addresses was not chosen, since a true restore may be on new machines.

**Cost.** Until `confirm`, the site sees a restored hall as silent. A silent hall needed [another fix](rehearsal-takes-a-silent-hall.md).

**Test.** `TestSiteHearsNoRestoreOfAHallUntilThatIsConfirmed` and `TestSiteFollowsACopyOfAHallOnlyWhileAnOperatorSaysSo`.
