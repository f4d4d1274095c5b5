# A second `node on` was enforced with no floor reserved

**Found by** six independent tests at once, by models.

**How it showed.** A `node on` that waited for room was said again, or followed a waiting `node add`. It answered "enforced" at once, the nodes were powered, and the
settings were 133 kW under a cap of 95.

**Cause.** `planOn` awaited only the nodes that it changed, and a change that awaits nothing is enforced.

**Fix.** It awaits every node named. Each must have its floor reserved, with room under the ceiling and its circuits (`mayBePowered`). When the last node is done, all are
looked at once more, so that there is one moment at which they all are.

**Tests.** `TestSwitchingOnAgainWaitsForTheFloorToo`, `TestAllTheNodesThatAreSwitchedOnMustHaveRoomAtOnce` and `faults/machines/node-on-twice.sh`. The seeds now draw repeated and
undone switches (`storm_switching.go`), and `check_outcomes.go` judges them: with the old rule, 10 of the first 102 fail.

**Wrong turns.** The first version dropped each node from the list once it was done, so one whose circuit lost its room meanwhile was not noticed.

**Cost.** `node on` for nodes that are on already waits while the floors pass a limit above them, and during a recovery.
