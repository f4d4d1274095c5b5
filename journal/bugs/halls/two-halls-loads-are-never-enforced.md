# Two halls' loads on a full site were never enforced

**Found by** an independent test of halls, by a model.

**How it showed.** Each hall had cut its own nodes, and the feed fitted, but the second `load set` waited for good.

**Cause.** The site waited for its ledger to fit the ceiling plus what that one hall bore, and forgot what the other did.

**Fix.** The hall judges its own readings, by its [credit](../../hall-credits.md) and its own cuts.

**Tests.** `TestTwoHallsLoadsAreEnforcedOnASiteThatHasRoomForNeither`, and the script of this name.
