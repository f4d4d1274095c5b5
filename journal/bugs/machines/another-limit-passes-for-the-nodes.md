# A limit of the processors, or of an enclosure, passed for the node's

**Found by** a reading of the code, by a model.

**Seen.** In a unit test, `device check` took each for a limit of the whole node. The first would leave the other parts uncounted, and the second would cap other blades.

**Cause.** The `PhysicalContext` of a `PowerControl` was not read, and an enclosure counted as shared only if its BMC listed several systems.

**Fix.** The first counts as a part's. The second is left out if the BMC lists a blade or a sled.

**Tests.** Two rows of `TestCheckGivesATypeOrARemedy`.
