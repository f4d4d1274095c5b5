# A lowered long-term limit stayed

**Found by** an independent test of the real programs, by a model.

**How it showed.** Another program set only a package's long-term limit, from 350 W to 100 W. It stayed there.

**Cause.** The driver read the higher of the two limits, which had not changed.

**Fix.** It also says when the two differ after a write, and the guard then writes the same limit again. Reading the lower one was rejected, as that is no bound on the draw. A plain error would have cut the other parts.

**Tests.** `TestALimitThatAnotherProgramLowersShows`, `TestALimitThatIsUndercutIsWrittenAgainAtNoCostToOthers`; script `lowered-long-term-limit-stays`.
