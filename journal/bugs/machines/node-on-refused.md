# A right `node on` was refused, or with no warning and no reason

**Found by** an independent test of the leases and of the clients, and a later tester, by models.

**How it showed.** Nodes that were refitted while off with smaller hardware still needed room for their old floors. Nodes that were down during a restore needed room for
their highest settings, and the refusal did not say why. A limit years ahead kept Slurm from booting nodes, and `limit add` had said nothing.

**Cause.** A node that is off needs room for the floor that its device may have kept, and nothing ever dropped or explained that.

**Fix.** A new range wholly under the old device's shows a refit, and drops it. In other cases the device may really have that floor, so it stays, and the refusal names
the nodes and two ways out. `limit add` notes it if the nodes that are off would not fit.

**Tests.** `TestANodeThatIsRefittedNeedsNoRoomForItsOldDevicesFloor` and `TestALimitThatKeepsNodesOffSaysSo`; `faults/machines/off-node-old-floor.sh`, `guess-outlives-node-off.sh`
and `far-limit-blocks-boot.sh`.

**Wrong turns.** Clamping the old floor to any new range is unsafe: an operator may narrow the range of a device that stays. So is dropping a recovery's guess, as a lost
change may have raised the floor. Letting `node on` pass a far limit would break that limit if nobody switched the nodes off again.

**A later find.** During a recovery the test left those floors out, so a `node on` for a whole dark site was saved, never fitted, and held up every smaller one
(`faults/machines/dark-on-blocks-all.sh`). They now count then too (`TestInARecoveryNodesMustFitAtTheFloorsThatTheyMayHaveKept`).

**Cost.** After a restore of a dark site whose highest settings pass the cap, nodes must be switched on in batches.
