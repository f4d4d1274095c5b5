# A cap was saved that left no room for a saved floor

Found by a review of the checkers, by a model, in 3,000 of the simulator's seeds with holds. It was not shown on real processes.

**How it showed.** After a restore, a cap of 9,134 W was saved under floors of 10,223 W (seeds 400000000180 and 400000002018).

**Cause.** The fix for levelled floors took all that a recovery had guessed as about to fall. A guess for a machine that stays silent never falls, so the raise would have waited for good.

**Fix.** Only the lowered floors of known devices count as about to fall.

**Test.** `TestANewCapMustFitARaiseBesideARecoverysGuess`.

**Cost.** Such a cap is refused again, as in 0.4.0, even if it is above the present one.
