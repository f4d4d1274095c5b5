# A hall that could not hear the site kept its caps from being enforced

**Found by** an independent test of halls, by a model (`deaf-hall-blocks-enforced`). The settings fitted at once, and the cap still waited after 15 s.

**Cause.** A hall asked its sensors for proof only when an offer told it to.

**Fix.** A hall that is alone asks them by itself.

**Test.** `TestSiteEnforcesACapBesideAHallThatCannotHearIt`.
