# A BMC node that heard no cut made a lowering late

**Found by** seed 140000005006.

**Seen.** A circuit of three `redfish` nodes was 401 W over its limit, 5 s after a lowering. One node answered, but got no cut.

**Cause.** Its watts counted as stuck only once its lease had run out, after about 3.2 s. The other nodes' second cuts then took another write.

**Fix.** A device with no timer counts as stuck once its cut has not arrived in 1.5 s, or has arrived and not landed in its `write` and a renewal.
That also covers a BMC that refuses the write.

**What remains.** A cut that waits behind another write, and then fails, shows only after both. The other nodes' cuts are then up to a `write` and 2 s late.

**Cost.** None was seen: of 800 seeds from 140000005000, 92 miss `reuse`, before and after.

**Tests.** `TestOtherSlowDevicesAreCutInTimeForOneThatHearsNoCut`, and the script `deaf-bmc-delays-a-lowering`.
