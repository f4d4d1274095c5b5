# A device that ignored its settings taught too high a gain

**Found by** seed 115. A node drew its whole 1.5 kW under settings 1% lower, which passed for a sensor that reads high. Once mended and at its floor it read as free, so it got no probe when its demand rose.

**Fix.** Once a device has overshot, its readings near the top of its range teach nothing of the gain.

**Test.** `TestADeviceThatHasDisobeyedTeachesNoGainNearItsTop`.
