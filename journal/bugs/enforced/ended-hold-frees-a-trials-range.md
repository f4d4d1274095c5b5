# The end of a hold freed the range of a device on trial

**Found by** an independent test of the fixes of trials, by a model.

**How it showed.** After a takeover with silent, stuck devices, settings reached 160 kW under a cap of 130 for 0.7 s (`ended-hold-frees-a-trials-range`).

**Cause.** A fix left that range to the new manager alone, which gave it out when the hold ended, before the roots had its next reading.

**Fix.** The roots reserve it again once the manager has served for as long as the hold, which is a lease's term earlier. By reading, an election in between starts their count anew, and leaves the gap.

**Test.** `TestATrialsRangeIsNotFreeForAMomentAfterATakeover`, since [rosters carry trials](new-manager-forgets-a-trial.md).
