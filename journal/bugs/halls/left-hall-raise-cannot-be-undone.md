# A raise of the base of a hall that had left could not be undone

**Found by** an independent test of the fixes to halls, by a model (`left-hall-raise-cannot-be-undone`). A base raised from 100 to 190 kW by mistake stayed reserved, and every cap under that was refused.

**Cause.** [The refusal of a lowering](left-hall-base-said-enforced.md) went by what is reserved now, though a hall that has left hears of no raise.

**Fix.** The site remembers what it reserved when the hall left, and takes any base down to that. The base in the hall's last report was not chosen: an offer with a higher one may have been on its way.

**Test.** `TestASiteTakesBackARaiseThatAHallWhichHasLeftNeverHeard`.
