# Nobody was cut for devices that ignored their grants

**Found by** an earlier check, by a model. The manual had a caveat for it. A review of the design, by a model, found that `node remove` forgot such a device.

**How it showed.** With 16 of 64 devices held at 3.1 kW, the roots named them, and the draw stayed at 104% of the cap (`faults/enforced/held-devices-cut-nobody.sh`).
Once such nodes were removed, their leases went to others, and the cap was called enforced (`faults/enforced/remove-forgets-overdraw.sh`).

**Cause.** An overdraw was only a note for operators, and it was kept in the node, which a removal deletes.

**Fix.** An overdrawn machine's range above its floor comes off the headroom of the cap and of its circuits, in the log. It is summed with the floors, so
takeovers, elections, moves and new circuits needed no code. No floor rises into it, but it refuses no request. A stray inherits the record, and its announcements
set and clear it. While a limit has such a machine under it, it is not called in force, even where the cuts have made room.

| What the node is granted meanwhile (weighed on paper) | Outcome |
|---|---|
| Its share | The same watts count twice |
| Its highest setting, as that is counted anyway | Every reading obeys, so it is soon trusted, and passes the cap again |
| Its floor (chosen) | Nothing counts twice, and the readings test it |

**A wrong guess.** We first made room for any high reading. A sensor that reads megawatts then starved its neighbours, which an older test forbids. A reading above twice the
highest setting now names the device, and sets nothing aside.

**Tests.** `TestOtherNodesAreCutForADeviceThatIgnoresItsGrants`, `TestNoFloorRisesIntoWhatADisobedientDeviceDraws` and `TestARemovedNodeIsMadeRoomForUntilItObeys`, in the
simulator. One seed in twelve now has such devices.

**Cost.** The device counts at its highest setting even when it draws less. Once mended, its node stays at its floor for 5 s. Where several strays share a name, announcements neither set nor clear a record.
