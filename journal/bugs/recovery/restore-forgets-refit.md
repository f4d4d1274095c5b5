# A restore counted refitted nodes by their old hardware

**Found by** an independent test, by a model.

**How it showed.** Nodes of 300 to 900 W were refitted to 1.2 to 3.1 kW after the backup, and were out of reach after the restore. Each counted at 900 W,
and the settings were 129 kW under a cap of 120 kW.

**Cause.** A recovery doubted each node's floor, but trusted its range.

**Fix.** An unheard node counts at the highest setting of any registered node. Hardware beyond every range in the backup cannot be known, and the manual says to repeat such a change before confirming.

**Tests.** `TestANodeThatMayHaveBeenRefittedCountsAtTheHighestSettingOfAny`, and `faults/recovery/restore-forgets-refit.sh`.

**Cost.** In a mixed machine, a small node that is silent after a recovery holds more watts.

**What the first fix broke.** The wider guess outlived `node off`, so small nodes could no longer be switched on in their own rack. An independent test, by a model, found that.
A node that goes off now keeps only its own highest setting (`TestAGuessBeyondANodesRangeEndsWhenItGoesOff`, `faults/recovery/cpu-rack-after-restore.sh`).
