# `floors_assumed` was shown with no recovery

**Found by** an independent test, by a model.

**How it showed.** Nodes that were added again while a load left too little for the floors were "not heard since the recovery", which fired an alert.

**Cause.** The warning named every node with no published floor. A node that is taken in without room has none either.

**Fix.** It names only nodes whose reserve is a guess.

**Test.** `TestOnlyARecoverysGuessIsWarnedOfAsAssumed`. Such an addition is now refused, but a reboot at that time took the same path.
