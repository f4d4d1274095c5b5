# A removed root accepted a loss for its fork

**Found by** an independent test of earlier fixes, by a model, which also proposed the fix.

**How it showed.** Three roots came back from images and withdrew, and one of them had been removed. `--accept-loss` went on from its image, while a later disk ran (`faults/roots/removed-root-outvotes-later-disk.sh`).

**Cause.** [The first fix](withdrawn-roots-outvote-later-disks.md) stopped only the holder of the longest log. Today's roots do not speak to a removed one.

**Fix.** A withdrawn root that has heard a later disk neither passes an acceptance on nor follows one. Only refusing to join was tried, and left the later disk called foreign.

**Test.** The second half of `TestAForkOfMostMembersGivesWayToLaterDisks`.
