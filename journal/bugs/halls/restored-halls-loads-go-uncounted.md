# A site counted a restored hall's old loads until it was confirmed

**Found by** seed 120000202683.

**How it showed.** A restored hall's load rose by 843 W while it waited for `confirm`. The site lent that room to the other hall, and the feed passed its cap.

**Cause.** Such a hall sends no summary, so the site took its pings for a copy's, and dropped their loads.

**Wrong guess.** It first passed for a hall that is cut off, which the checker would have had to excuse. The trace of messages showed that the pings arrive.

**Fix.** Once the hall is silent, the site counts the higher of its last loads and its heir's. A rehearsal on other roots is no heir.

**Test.** `TestASiteCountsTheLoadsOfARestoredHallThatAwaitsItsConfirmation`.
