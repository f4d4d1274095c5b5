# A site's meter counted its halls' loads again

**How it showed.** A hall's chiller came off the site's ceiling twice, and `limit show` and `--of draw` counted it twice too.

**Cause.** A site adds its halls' loads to its own. A meter that includes the nodes is on the whole feed, and has them already.

**Fix.** One iterator yields the loads that add up, and leaves out the halls' sums beside such a meter. They stay on record, so they count again as soon as that meter's load is removed.

**Test.** `TestASitesMeterStandsForItsHallsLoads`.
