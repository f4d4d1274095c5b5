# The watch of a hall counted other halls' devices

**Found by** an independent test of reuse, by a model.

**How it showed.** With two halls on one machine, it reported 300 kW under a hall's cap of 190 (`watch-counts-other-halls`).

**Cause.** It took any unknown device above its floor for a removed node that still had a lease.

**Fix.** In a hall it counts only the nodes that the hall has listed during the watch. If no device is left, the look is not judged.

**Test:** `TestAHallIsJudgedByItsOwnDevices`.

**Cost.** In a hall, the watch missed a lease on a node that was dropped before it began, [until devices got labels](watch-counts-node-that-changed-halls.md).
