# A late summary undid a hall's leaving

**Found by** seed 120000030073, which now draws another story.

**How it showed.** The site forgot that a hall had left, so `hall remove` needed `--force`.

**Cause.** Only the leader's memory put a hall's summaries in order, so its successor took any for news. One from before a new hold or a higher floor would have been taken as well.

**Fix.** The log keeps the number of the summary that brought the terms.

**Test.** `TestALateSummaryUndoesNoLeavingAtTheSitesNextLeader`.

**Seed 120000030163 was the checker's mistake.** A forced leaving lowered a restored hall's cap to its base, under floors that were a recovery's guesses. The site reserves only the base, so no higher cap would do, and the leaving is not called enforced until the guesses have gone.
The check now leaves the guessed watts out for that one request. `TestAForcedLeavingOverGuessedFloorsKeepsToTheBaseAndWaits` plays it.
