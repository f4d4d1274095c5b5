# A site's cap did not name the hall that it waited for

**Found by** an independent test of the operator's tools, by a model. `cap set` waited "for a", which was being cut for a device that disobeyed in hall b.

**Cause.** The list had the overdrawn members, and a site has none. Overdrawn machines with no lease were missing too.

**Fix.** It has both.

**Test.** `TestASitesCapWaitsForTheHallWhoseDeviceDisobeys`. The tester's run was not repeated.
