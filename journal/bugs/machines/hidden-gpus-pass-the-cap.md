# GPUs that a BMC hid while their node was off were never capped

**Found by** an independent test of Redfish, by a model.

**Seen.** A node counted at 700 W, and 12.8 kW was drawn for good under an "enforced" 10 kW.

**Cause.** The driver searched for limits once, and took their sum for the range of the node.

**Fix.** It searches again after a power-on, an absence, an error or a refused write, and for as long as the limits cover less than the type's `max`. Meanwhile the difference is part of the floor.

**Cost.** A type whose `max` is over 2% above its parts' limits raises its nodes' floors by the difference. The agent's log says so.

**Tests.** `TestANodeIsCountedThroughEachStormAndCappedAfterIt`, and the scripts `hidden-gpus-pass-the-cap` and `gpus-listed-late-pass-the-cap`.
