# `confirm` gave a hall that had left its old cap back

**Found by** an independent test of halls, by a model (`leave-before-cap-is-named`). A restored hall left before its cap was named. `confirm` then set the backup's 190 kW over a base of 100.

**Cause.** There was no cap to lower, and the last known one was left as it was.

**Fix.** That leaving is refused until a cap is named. A forced one lowers the last known cap, which `confirm` offers.

**Test.** `TestLeavingLowersTheCapThatARecoveryOffers`.
