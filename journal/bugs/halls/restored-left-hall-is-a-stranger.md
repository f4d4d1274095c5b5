# The restore of a hall that had left raised a false alarm

**Found by** an independent test of halls, by a model.

**How it showed.** A hall left with watched nodes, and was restored. The site warned of `hall_uncounted` for about 6 s.

**Cause.** The site warned of every copy of a hall that had left, even one that it was only making wait.

**Fix.** It warns only of a copy that waiting will not admit: another cluster, a lower rank, or other roots.

**Test.** `TestTheRestoreOfAHallThatHasLeftIsNoStranger`.
