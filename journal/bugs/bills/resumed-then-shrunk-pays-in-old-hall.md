# A job that was resumed and then shrank out of a hall pays there

**Found by** an independent test of the fixes to bills, by a model.

**Cause.** It paid 79 node-seconds for 14. A run that dates add names the other hall's nodes too, which then pass for removed ones.

**Left open.** No fix was tried. It is akin to [an earlier bug](job-shrunk-out-of-hall-pays-on.md).

**Test.** `resumed-then-shrunk-pays-in-old-hall`.
