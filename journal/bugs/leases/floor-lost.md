# A change of range, or a reboot, took a node under its floor

**Found by** independent tests of the leases and limits, and a trial of leads, by models.

**How it showed.** `node set --max` under a floor was accepted and rewrote the floor for good. So did raising `--min` to the floor and lowering it again. A rebooted
node's first grants carried its device's lowest floor.

**Cause.** The state could not tell an operator's floor from one that follows the minimum, once the two were equal. A handover published only what the new machine had
announced.

**Fix.** A maximum under an operator's floor is refused. A floor that a minimum hides is remembered (`HiddenFloor`). A reboot keeps the published floor, which has stayed
reserved.

**Tests.** `TestAnOperatorsFloorOutlastsChangesOfTheRange` and `TestARebootedNodesFirstGrantsCarryItsFloor`; `faults/leases/max-under-floor.sh` and `reboot-under-floor.sh`.

**Wrong turns.** The refusal alone undid a saved change when an old log was replayed, so entries of older formats keep the old rule. The first fix still let a floor
follow the minimum if it was set to exactly that; an independent test by a model lost one so (`faults/enforced/floor-said-again-lost.sh`).

**Cost.** A floor that an operator has set no longer follows a lower `--min`, even if it was set to the old one. It takes a `floor set` of its own.
