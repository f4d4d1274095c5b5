# A hall of 0.5.0 was served, though its loads were not counted

**Found by** a reading of the code, by a model.

**Cause.** Old programs are known by the length of their first message, and a hall's summary gained no field in 0.6.0.

**Fix.** Its ping did. The site names the sender of a short ping, and refuses the summaries of that leader. The warning and the branches for such halls are deleted.
The first summary can come before the first ping, so the hall may learn its base, and borrow for one term. The ledger holds that like any loan.

**Tests.** `TestASiteServesNoLeaderOfAHallWhosePingIsTooOld`, and the script `too-old-hall-is-named`, which runs 0.5.0.

**A site cannot stay at format 5** either, where it would count no hall's load. A leader's first entry has at least format 6, whichever roots are dead.
