# A BMC's lower floor was freed though its draw ignored it

**Found by** an independent test of Redfish, by a model.

**Seen.** About 9.75 kW was drawn under 9 kW until the node was caught.

**Cause.** Only cuts of the headroom waited for the sensor.

**Fix.** The acknowledgement of a lower floor waits for the same proof.

**Cost.** A node whose sensor gives no reading keeps the floor that it was found with, and a new agent's changes of it wait.

**Tests.** `TestARemoteFloorIsFreedOnlyOnceTheSensorShowsIt`, and the script `lowered-floor-frees-an-ignored-cut`.
