# A dead root stopped all bills after an upgrade

**Found by** an independent test of upgrades, by a model. A cluster that was upgraded with `--without 3`, as the changelog says, billed nothing until that root was replaced.

**Cause.** Bills need format 4, and the switch waited for every root.

**Fix.** It no longer waits for a root that the others have started without. If that returns with an old version, it is shut out like any old root after the switch.

**Cost.** After such a start, going back needs the backup.

**Left open.** In a rolling upgrade from 0.3.0, a dead root that nobody gives up still holds the switch back, and that time is a gap (`dead-root-in-upgrade-stops-bills`). No fix was tried. Switching after a timeout would shut out a root that is only down, and end the way back with nobody's word. Asking the agents after the switch needs the ended jobs' nodes and guests, which the records of format 3 lack, and reaches back only as far as they remember.

**Test.** `TestAReplicaThatWasGivenUpDoesNotHoldTheFormatBack`; on real processes `dead-root-stops-all-bills`.
