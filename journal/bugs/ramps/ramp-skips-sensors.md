# A ramp was called enforced over devices that ignore their grants

**Found by** a reading of the code, by a model, and then shown on real processes (`faults/ramps/ramp-skips-sensors.sh`).

**How it showed.** `ramp set` exited 0 while `status` named devices that do not obey. Repeats of a waiting ramp piled up without a bound, and 1,000 of them, or of a waiting cap, had every change of nodes refused.

**Cause.** The leader's word that the ledger fits a ramp ended the wait by itself. It gave that word for one repeat at a time. Caps and ramps counted among the changes that wait for nodes.

**Fix.** After that word, a ramp waits as a cap does. One word covers all earlier repeats. Ramps have the bound that caps have, and neither counts against changes of nodes.

**Tests.** `TestARampWaitsForTheSensorsAndForDevicesThatIgnoreTheirGrants` and `TestRepeatsOfARampOrACapAreBoundedAndKeepNoChangeOfNodesOut`.

**Cost.** `ramp set` takes as much longer as the sensors need. It applies at once all the same.
