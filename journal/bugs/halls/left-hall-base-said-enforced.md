# A lower base was enforced for a hall that had left

**Found by** an independent test of halls, by a model (`left-hall-base-said-enforced`). It went on drawing 150 kW under a base of 80.

**Cause.** A hall that had left was treated like one that had never joined.

**Fix.** That lowering is refused. One that the hall leaves without obeying is called replaced, and the base goes back to what is reserved.

**Test.** `TestASiteLowersNoBaseOfAHallThatHasLeft`.
