# Under a flood, saved notices got 504

**Found by** `crowd overload`, run by a model.

**How it showed.** Notices were answered with an unknown outcome, and then saved.

**Cause.** The queue and the commit shared 5 s, so a notice could be proposed with no time left.

**Fix.** A change that has not been proposed within half that time gets 429.

**Tests.** `TestANoticeThatHasNoTimeLeftToBeSavedIsNotProposed`.
