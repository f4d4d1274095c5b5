# A site kept the guessed floors of a hall that had left

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** The hall was restored while 32 nodes hung. The site reserved 137.6 kW for floors of 76.8 kW, for good (`left-hall-keeps-guessed-floors`).

**Cause.** [A fix](restored-hall-stays-watched.md) let such a restore speak. Its last word then had the recovery's guesses.

**Fix.** It goes on talking while guessed floors pass its base. The site calls it watched until then.

**Test.** `TestTheLastWordOfAHallThatHasLeftHasNoGuessedFloors`.
