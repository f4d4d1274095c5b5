# A hall's leader cut `keep` nodes when it woke

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** After a pause of 3 s of the hall's roots, such nodes went from 48 kW to 22 (`paused-hall-floors-keeping-nodes`).

**Cause.** The leader found that the site had not answered for too long, and gave the loan up. But it had asked nothing meanwhile.

**Fix.** Such a leader does as a new one does. It keeps its offers and confirms nothing until it has asked, unless it knows of a lowering at the site.

**Test.** `TestAHallsLeaderThatWakesAsksTheSiteBeforeItCutsKeepingNodes`.

**Cost.** If the site is silent too, the hall goes down to its base 0.7 s later.
