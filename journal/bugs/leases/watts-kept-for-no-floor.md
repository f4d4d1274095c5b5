# Watts were kept for floors that could not be reserved

**Found by** an independent test of the core, by a model.

**How it showed.** With devices whose highest setting was under their registered floor, 10% of the cap was neither floor nor leased. A reading that came while a floor
raise waited, and left 3 kW too little for it, held all nodes at their floors with 38 kW unused.

**Cause.** The headroom left room for every floor that was asked for, whether or not it could ever be given.

**Fix.** A device's own range bounds what is kept for it. While the floors that wait do not fit a limit, raises that no device has yet take nothing off its headroom; the watts are taken
back once they do fit.

**Tests.** `TestNoWattsAreKeptForAFloorThatTheDeviceCannotTake` and `TestNoWattsAreKeptForARaiseThatNoLongerFits`; `faults/leases/floor-above-device-strands.sh` and
`unfit-raise-floors-all.sh`.

**A fix that broke the cap.** The first version kept no watts for any floor that waited. But an operator repeats a lost `node add` so that running machines
are counted, and a later tester then found 143 kW under a cap of 120 (`faults/machines/repeated-add-not-counted.sh`). Only the raises of devices that have been heard
are left out now (`TestWattsAreKeptForANodeThatMayBePoweredAlready`).

**Cost.** If such a device is replaced by a larger one, the rest of its floor must wait for room.
