# A hall that left jumped to the end of its cap's ramp

**Found by** an independent test of halls, by a model (`leaving-skips-the-caps-ramp`). With a base of 170 kW it fell from 190 to 80 kW at once.

**Cause.** Leaving set the cap to the lower of the base and the ramp's goal.

**Fix.** The cap goes to the base, and the ramp goes on.

**Test.** `TestACapsRampGoesOnFromTheBaseOfAHallThatLeaves`.
