# A removal's rise began too early, or needed a third removal

Found by an independent test of ramps, by a model.

**How it showed.** A `limit remove` that waited out a pause of the roots raised the ceiling by the whole pause's worth (`removal-after-outage-skips-rise`). A removal from before format 5 did not count as the first (`upgrade-forgets-first-removal`).

**Cause.** A removal carried no time, so its rise was dated by the last entry that had. The switch of formats did not mark removed limits; that came with the fix for first removals.

**Fix.** A removal carries the time, and the switch marks them.

**Test.** The two tests of removals in `rises_test.go`.

**Cost.** None.
