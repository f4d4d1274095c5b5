# A BMC node that heard no cut made a lowering late

**Found by** seed 140000005006.

**Seen.** A circuit of three `redfish` nodes was 401 W over its limit, 5 s after a lowering. One node answered, but got no cut.

**Cause.** Its watts counted as stuck only once its lease had run out, after about 3.2 s. The other nodes' second cuts then took another write.

**Fix.** A device with no timer counts as stuck once its cut has not arrived in 1.5 s, or has arrived and not landed in its `write` and a renewal.
That also covers a BMC that refuses the write.

**A cut that waits.** One that waited behind another write, and then failed, still showed only after both. Four nodes were 319 W over their cap after 5 s. Until the second write is due, that history is the same as a sound one, so the others must be cut beforehand.

| Counted as stuck once one write's time has passed | Result |
|---|---|
| Every cut that still waits | In time. But under a cap that falls each second most cuts wait, and nodes were written 7.5 times a minute, where a test allows 6.5 |
| The largest of them under each limit | That test passes, with 5.5. But when three such cuts failed at once, four nodes were up to 674 W over their cap after 5 s |
| **Every cut that still waits, and forced cuts go first to nodes that have none waiting** | In time for any number, with 6.0 writes a minute |

**Cost.** The first fix had none: of 800 seeds from 140000005000, 92 miss `reuse`, before and after. With the second, a lowering that meets writes under way takes those nodes' cuts from the others too, until they are raised again.

**Tests.** `TestOtherSlowDevicesAreCutInTimeForOneThatHearsNoCut`, `TestOtherSlowDevicesAreCutInTimeForOneWhoseCutWaitsAndThenFails`, `TestOtherSlowDevicesAreCutInTimeForSeveralWhoseCutsWaitAndThenFail`, and the script `deaf-bmc-delays-a-lowering`.
