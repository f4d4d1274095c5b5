# A node behind a BMC counted at its floor until its agent was heard

**Seen.** Sixteen nodes were added with `--device redfish --mode enforce`, and their agent failed to start. A cap of 130 kW was called enforced in 127 ms, while the machine drew 160 kW.

**Cause.** The roots take a node that they have not heard to be at its floor. A guard makes that true at each boot. Nothing does for a BMC, which may have no limit at all.
The driver did count a BMC that it could not read, but only a running agent can say so.

**Fix.** The roots set aside the range of each enforced node that has no timer and no reported hardware. That covers a new cluster, `node add` and `node on`.
It is no overdraw, so a limit that has room for it is enforced. The agent's first announcement then has the limit that it found reserved as a floor.

**Cost.** Such nodes can be switched on only as far as there is room for their highest settings.

**Tests.** `TestANodeBehindABMCCountsAtItsHighestUntilItIsHeard`, and the script `unheard-bmc-counts-at-floor`.
