# `node on` counted the floors of hung nodes twice

**Found by** an independent test of recent fixes, by a model. 0.4.0 has it too.

**How it showed.** The floors of 16 hung nodes were raised to less than they kept, and `node on` then named them. The others lost 19 kW until those returned.

**Cause.** `node on` reserved each raise on top of the setting that the node had kept.

**Fix.** The roots record the setting at which a node hangs. If that covers the new floor, and no deadline ends its hold, `node on` needs nothing more.

| Rejected on reading | Why |
|---|---|
| Reserve no hung node's raise | A new device may boot with the registered floor, which can be above what the old one kept |
| Wait until the node answers | That never ends if it is powered only after the command |

**Cost.** Format 5 gains `Node.HungAt`. A raise is still reserved whole if it passes the kept setting, if the hold has an end, or if the node fell silent during a takeover.

**Test.** `TestSwitchingAHungNodeOnReservesOnlyAFloorAboveItsSetting`; script `node-on-counts-hung-floors-twice`. The simulator's check of `node on` now counts the part of such a lease that no other node can have. Going by the device's own setting failed in seeds 400000001082 and 400000001955, whose machines had lost power while the ledger kept their watts.
