# A site that was paused followed a rehearsal

**Found by** an independent test of the fixes to halls, by a model (`paused-site-takes-rehearsal`). After a pause of 7 s the site followed a confirmed rehearsal, and the true hall stayed at its base.

**Cause.** [The earlier fix](rehearsal-deposes-live-hall.md) asked only whether the hall's lease had run out. After a pause it has, and whoever spoke first won.

**Fix.** The site must also have heard the copy for 1.8 s in all since it last heard the hall. Leaving out only the site's pauses was not chosen, since a site that is cut off from both makes the same mistake.

**Cost.** A true restore gets its base 1.8 s later.

**Test.** `TestSiteDoesNotTakeItsOwnAbsenceForAHallsSilence`.
