# A rehearsal took the place of a live hall that had left

**Found by** an independent test of the fixes of halls, by a model.

**How it showed.** The site stayed only watched for good, although the true hall had capped its nodes (`rehearsal-deposes-a-left-hall`).

**Cause.** [A fix](restored-hall-stays-watched.md) let such a hall's restore speak, and a site yielded at once to any copy of a hall that had left.

**Fix.** While that hall has watched nodes it still talks, so it must fall silent first.

**Test.** `TestACopyDoesNotDeposeAHallThatHasLeftAndStillTalks`.
