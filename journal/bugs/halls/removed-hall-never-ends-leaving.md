# A hall that was removed while it left waited for ever

**Found by** an independent test of halls, by a model (`removed-hall-never-ends-leaving`). It said that the site had not heard, and refused a higher cap.

**Cause.** A site answered no hall that was off its record.

**Fix.** It answers one that says that it has left.

**Test.** `TestAHallThatIsRemovedBeforeItHearsSoEndsItsLeaving`.
