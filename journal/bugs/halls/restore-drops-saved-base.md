# A site's restore undid a base that its backup had

**Found by** an independent test of halls, by a model (`restore-drops-saved-base`). The base went back from 100 to 180 kW when the paused hall returned.

**Cause.** A recovery took the hall's base for the newer one, without comparing.

**Fix.** A recovery keeps the version of the base that it last published, and takes the hall's only if that is later. A saved raise goes on waiting for room.

**Test.** `TestARestoredSiteKeepsABaseThatItsHallHadYetToHear`.
